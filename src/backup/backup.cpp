#include "backup/backup.hpp"

#include <fmt/ranges.h>

#include <fstream>

#include "backup/identity_file.hpp"
#include "commands/router_file.hpp"
#include "linux/io/process.hpp"
#include "linux/io/state_files.hpp"
#include "records/notices_file.hpp"
#include "store/log.hpp"

namespace tidemesh::backup {
namespace {

namespace fs = std::filesystem;

// Enough for backups/DATE/ROUTER/var/lib/tidemesh.
constexpr int kDeepest = 8;
// A write that fails for lack of room leaves less than this.
constexpr uintmax_t kFull = 64 << 10;

bool is_file(const fs::path& path) { return fs::is_regular_file(fs::symlink_status(path)); }

Buffer read_or_nothing(const fs::path& folder, const os::StateFile& file) try {
  return is_file(file.in(folder)) ? os::read_file(file.in(folder), file.largest) : Buffer();
} catch (const std::system_error&) {
  return {};
}

bool is_state_folder(const fs::path& folder) {
  const store::Contents leases = store::read(read_or_nothing(folder, os::kLeasesFile));
  return !leases.entries.empty() || leases.newer_format ||
         IdentityFile::parse(read_or_nothing(folder, os::kIdentityFile)).has_value();
}

// Notes any damage that leaves the rest usable.
bool usable(const os::StateFile& file, Bytes bytes, std::vector<std::string>& damage) {
  using enum os::StateFile::Format;
  if (file.format == notices) return records::read_notices_file(bytes).has_value();
  if (file.format == routers) return shell::RouterFile::parse(bytes).has_value();
  if (file.format == identity) {
    const std::optional<IdentityFile> parsed = IdentityFile::parse(bytes);
    return parsed && parsed->checksum != IdentityFile::Checksum::wrong;
  }
  const store::Contents contents = store::read(bytes);
  if (contents.newer_format) throw std::invalid_argument("a later release of tidemesh made this backup");
  // What was being written when the power failed had not been confirmed.
  if (const size_t lost = contents.damaged_bytes - contents.torn_bytes; lost > 0)
    damage.push_back(fmt::format("{} bytes of {} are lost", lost, file.name));
  return true;
}

void find_state_folders(const fs::path& folder, int depth, std::vector<fs::path>& found) {
  if (is_state_folder(folder)) return found.push_back(folder);
  if (depth == kDeepest) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (fs::is_directory(entry.symlink_status())) find_state_folders(entry, depth + 1, found);
  }
}

// tar does not miss the blank block at its end, so a cut between two files would go unnoticed. A compressor
// does notice.
bool is_cut_short(const std::string& archive) {
  constexpr std::streamoff kMagicAt = 257;
  std::ifstream file(archive);
  std::array<char, 512> block{};
  if (!file.seekg(kMagicAt).read(block.data(), 5) || std::string_view(block.data()) != "ustar") return false;
  return !file.seekg(-std::ssize(block), std::ios::end).read(block.data(), block.size()) ||
         block != decltype(block){};
}

}  // namespace

Backup::Scratch::~Scratch() {
  if (std::error_code ignored; !path.empty()) fs::remove_all(path, ignored);
}

Backup::Backup(const std::string& source) {
  if (source != "-" && !fs::exists(source)) throw std::invalid_argument(source + " does not exist");
  const fs::path root = fs::is_directory(source) ? fs::path(source) : unpack(source);
  std::vector<fs::path> found;
  find_state_folders(root, 0, found);
  if (found.empty()) {
    throw std::invalid_argument(fmt::format("{} holds no copy of a router's state_dir{}", source,
                                            damage.empty() ? "" : " (" + damage.front() + ")"));
  }
  if (found.size() > 1) {
    std::ranges::sort(found);
    throw std::invalid_argument(fmt::format("{} holds {} copies of state_dir, such as {} and {}; restore one",
                                            source, found.size(), found[0].lexically_relative(root).string(),
                                            found[1].lexically_relative(root).string()));
  }
  take(found.front());
}

const fs::path& Backup::scratch() {
  if (!scratch_.path.empty()) return scratch_.path;
  std::string name = fs::temp_directory_path() / "tidemesh-restore-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) os::fail(errno, "cannot make " + name);
  return scratch_.path = name;
}

// What tar gets out of a damaged file is still worth having.
fs::path Backup::unpack(std::string archive) {
  // tar recognises a compressed file, but not in a pipe.
  if (!fs::is_regular_file(archive)) {
    const std::string whole = scratch() / "archive";
    const os::Outcome copied =
        os::run({"dd", "if=" + (archive == "-" ? "/dev/stdin" : archive), "of=" + whole});
    if (!copied.succeeded) throw std::runtime_error(copied.complaint);
    archive = whole;
  }
  fs::path contents = scratch() / "contents";
  fs::create_directory(contents);
  // BusyBox's must be told of gzip.
  std::ifstream start(archive);
  const bool gzipped = start.get() == 0x1f && start.get() == 0x8b;
  const os::Outcome unpacked =
      os::run({"tar", gzipped ? "-xzf" : "-xf", fs::absolute(archive), "-C", contents});
  if (unpacked.succeeded) {
    if (is_cut_short(archive)) damage.emplace_back("it is cut short");
  } else if (fs::space(contents).available < kFull) {
    throw std::runtime_error(
        fmt::format("{} has no room to unpack the backup; set TMPDIR to a folder that has",
                    scratch_.path.parent_path().string()));
  } else {
    damage.push_back(unpacked.complaint);
  }
  return contents;
}

void Backup::take(const fs::path& folder) {
  for (const os::StateFile& file : os::kStateFiles) {
    if (file.format == os::StateFile::Format::not_restored || !is_file(file.in(folder))) continue;
    Buffer bytes = read_or_nothing(folder, file);
    if (!bytes.empty() && usable(file, bytes, damage)) {
      files[file.name] = std::move(bytes);
    } else {
      damage.push_back(fmt::format("{} cannot be read", file.name));
    }
  }
  if (!fs::is_directory(fs::symlink_status(folder / "history"))) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder / "history")) {
    // Other systems leave hidden files beside those that they have handled.
    if (is_file(entry) && !entry.path().filename().string().starts_with('.')) take_history(entry);
  }
}

// A name is a time. Windows and FAT allow no colon, so tools write something else.
void Backup::take_history(const fs::path& file) {
  std::string name = file.filename();
  for (const size_t colon : {13, 16}) {
    if (colon < name.size()) name.replace(colon, name[colon] == '%' ? 3 : 1, ":");
  }
  if (!shell::parse_wall_time(name.substr(0, name.find('Z') + 1))) {
    damage.push_back(fmt::format("history/{} is not named by a time", file.filename().string()));
  } else if (name == file.filename()) {
    history.push_back(file);
  } else if (!fs::exists(scratch() / name)) {
    fs::create_symlink(fs::absolute(file), history.emplace_back(scratch() / name));
  }
}

}  // namespace tidemesh::backup
