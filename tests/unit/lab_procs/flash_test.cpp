#include "procs/flash.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <future>

namespace tidemesh::lab::procs {
namespace {

class FlashTest : public testing::Test {
 protected:
  ~FlashTest() override { fs::remove_all(folder_); }

  // Syncs as a daemon does, from a thread whose syncs are intercepted. Gives 0 or the errno.
  int sync(const fs::path& path) { return sync(path, flash_); }
  static int sync(const fs::path& path, Flash& flash, int mode = O_RDONLY) {
    std::promise<Fd> syncs;
    auto result = std::async(std::launch::async, [&] {
      prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
      syncs.set_value(intercept_syncs());
      return fsync(Fd(open(path.c_str(), mode)).get()) == 0 ? 0 : errno;
    });
    const Fd waiting = syncs.get_future().get();
    flash.serve_sync(waiting.get(), {});
    return result.get();
  }

  void save(const std::string& text) {
    write_file(file_, text);
    ASSERT_EQ(sync(file_), 0);
    ASSERT_EQ(sync(folder_), 0);
  }

  std::string after_power_cut(Disk disk = Disk::kept) {
    flash_.cut_power();
    flash_.prepare(disk, 1);
    return read_file(file_);
  }

  fs::path folder_ = fs::path(testing::TempDir()) / ("tidemesh-flash-" + std::to_string(getpid()));
  fs::path file_ = folder_ / "leases";
  Flash flash_{folder_};
};

TEST_F(FlashTest, OnlyAPowerCutLosesUnsyncedBytes) {
  save("synced");
  write_file(file_, "synced, and more");
  flash_.prepare(Disk::kept, 1);
  EXPECT_EQ(read_file(file_), "synced, and more");
  EXPECT_EQ(after_power_cut(), "synced");
  EXPECT_EQ(after_power_cut(), "synced");
}

TEST_F(FlashTest, ALogKeepsWhatIsAppendedAndWhatIsCutOffItsEnd) {
  std::string log(20'000, 'a');
  save(log);
  for (const auto& [kept, pages] : {std::pair(20'000, 2), {22'000, 2}, {9'000, 1}}) {
    const uint64_t before = flash_.pages_synced();
    log = log.substr(0, kept) + std::string(3000, static_cast<char>(log.back() + 1));
    write_file(file_, log);
    ASSERT_EQ(sync(file_, flash_, O_WRONLY | O_APPEND), 0);
    EXPECT_EQ(flash_.pages_synced() - before, pages);
    EXPECT_EQ(after_power_cut(), log);
  }
}

TEST_F(FlashTest, AChangeInAFilesMiddleIsKeptAndCounted) {
  std::string text(20'000, 'a');
  save(text);
  const uint64_t before = flash_.pages_synced();
  text[5000] = 'b';
  write_file(file_, text += 'c');
  ASSERT_EQ(sync(file_, flash_, O_WRONLY), 0);
  EXPECT_EQ(flash_.pages_synced() - before, 2);
  EXPECT_EQ(after_power_cut(), text);
}

TEST_F(FlashTest, ARenameLastsOnlyOnceTheFolderIsSynced) {
  save("old");
  const auto replace = [&] {
    write_file(folder_ / "next", "new");
    ASSERT_EQ(sync(folder_ / "next"), 0);
    fs::rename(folder_ / "next", file_);
  };
  replace();
  EXPECT_EQ(after_power_cut(), "old");
  replace();
  ASSERT_EQ(sync(folder_), 0);
  EXPECT_EQ(after_power_cut(), "new");
}

// Only the kernel knows that a device cannot be synced.
TEST_F(FlashTest, ARealSyncReachesTheKernel) {
  Flash real(folder_, true);
  EXPECT_EQ(sync("/dev/null", real), EINVAL);
  EXPECT_EQ(sync("/dev/null"), 0);
}

TEST_F(FlashTest, NoSyncSucceedsWithoutPower) {
  save("synced");
  write_file(file_, "too late");
  flash_.cut_power();
  EXPECT_EQ(sync(file_), EIO);
  EXPECT_EQ(after_power_cut(), "synced");
}

TEST_F(FlashTest, AFailingDiskRefusesAndDropsTheWrite) {
  save("synced");
  for (const auto& [condition, error] : {std::pair{Disk::full, ENOSPC}, {Disk::read_only, EROFS}}) {
    flash_.set_condition(condition);
    write_file(file_, "synced, and more");
    EXPECT_EQ(sync(file_), error);
    EXPECT_EQ(read_file(file_), "synced");
  }
  flash_.set_condition(Disk::ok);
  EXPECT_EQ(sync(file_), 0);
}

TEST_F(FlashTest, AStartFindsTheDiskThatTheScenarioNames) {
  save("at time zero");
  flash_.remember();
  save("later");
  EXPECT_EQ(after_power_cut(Disk::old), "at time zero");
  const std::string torn = after_power_cut(Disk::torn);
  EXPECT_TRUE(torn.starts_with("at time zero") && torn != "at time zero");
  const std::string corrupt = after_power_cut(Disk::corrupt);
  EXPECT_TRUE(corrupt.size() == torn.size() && corrupt != torn);
  EXPECT_EQ(after_power_cut(Disk::empty), "");
}

TEST_F(FlashTest, WearCountsThePagesThatChanged) {
  write_file(file_, std::string(10'000, 'a'));
  ASSERT_EQ(sync(file_), 0);
  EXPECT_EQ(flash_.pages_synced(), 3);
  write_file(file_, std::string(10'020, 'a'));
  ASSERT_EQ(sync(file_), 0);
  ASSERT_EQ(sync(file_), 0);
  EXPECT_EQ(flash_.pages_synced(), 4);
}

}  // namespace
}  // namespace tidemesh::lab::procs
