#include "daemon/seqno_file.hpp"

#include "unit/daemon/loop.hpp"

namespace tidemesh::shell {
namespace {

using SeqnoFileTest = LoopTest;

TEST_F(SeqnoFileTest, IsNeverAsFarBehindAsBabeldMindsAndIsSeldomWritten) {
  const std::string path = folder_ + "seqnos";
  std::set<uint16_t> written;
  for (int step = 0; step < 20; ++step) {
    const auto seqno = static_cast<uint16_t>(65300 + 20 * step);
    os::Disk disk(loop_);
    SeqnoFile(disk, path).keep(true, seqno);
    disk.finish();
    const SeqnoFile rebooted(disk, path);
    EXPECT_LT(static_cast<uint16_t>(seqno - rebooted.kept(true)), 100);
    EXPECT_EQ(rebooted.kept(false), 0);
    written.insert(rebooted.kept(true));
  }
  EXPECT_LE(written.size(), 5U);
}

TEST_F(SeqnoFileTest, ADamagedOneStopsNothing) {
  os::Disk disk(loop_);
  for (const char* text : {"", "x", "99999 -1 7"}) {
    const SeqnoFile file(disk, write("seqnos", text));
    EXPECT_EQ(file.kept(false) + file.kept(true), 0);
  }
}

}  // namespace
}  // namespace tidemesh::shell
