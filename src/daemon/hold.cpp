#include "daemon/hold.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <climits>

#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

constexpr const char* kSelf = "/proc/self/exe";
constexpr size_t kLargestProgram = 256 << 20;
constexpr size_t kLongestLabel = 32;

std::string real_path(const std::string& path) {
  std::array<char, PATH_MAX> real{};
  if (realpath(path.c_str(), real.data()) == nullptr) os::fail(errno, "cannot find " + path);
  return real.data();
}

// Empty if there is no such file.
std::string version_of(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) < 0) return {};
  return fmt::format("{} {}.{}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

// A router that loses power must find either all of a file or none.
void save_durably(const std::string& path, Bytes bytes, mode_t mode) {
  const std::string doing = "cannot write " + path;
  const std::string fresh = path + ".new";
  const os::Fd file(os::check(open(fresh.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode), doing));
  try {
    os::write_all(file, bytes, doing);
    os::check(fsync(file.get()), doing);
    os::check(rename(fresh.c_str(), path.c_str()), doing);
  } catch (const std::system_error&) {
    unlink(fresh.c_str());  // leases need the room
    throw;
  }
  os::check(syncfs(file.get()), doing);
}

std::string spent_label_path(const Config& config) { return config.state_dir + "/switched"; }

// A phone's addresses stay valid only if the new pools begin where the old ones did, and are no smaller.
void refuse_lost_addresses(const Config& old, const Config& fresh) {
  const auto grows = [](const Prefix& from, const Prefix& to) {
    return to.bytes == from.bytes && to.length <= from.length;
  };
  const Pool& before = old.settings.pool;
  const Pool& after = fresh.settings.pool;
  const auto refuse = [](std::string_view key, const Prefix& prefix) {
    throw ConfigError(
        fmt::format("phones would lose their addresses: {} must begin where {} does, and be no smaller", key,
                    to_string(prefix)));
  };
  if (!grows(before.ipv4, after.ipv4)) refuse("pool", before.ipv4);
  if (before.ipv6 && !(after.ipv6 && after.ipv6->bytes == before.ipv6->bytes)) refuse("ipv6", *before.ipv6);
  if (old.state_dir != fresh.state_dir)
    throw ConfigError("phones would lose their addresses: state_dir has changed");
}

}  // namespace

void check_label(const std::string& label) {
  const auto fit = [](unsigned char c) { return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_'; };
  if (label.empty() || label.size() > kLongestLabel || !std::ranges::all_of(label, fit))
    throw std::invalid_argument(
        fmt::format("a label is 1 to {} letters, digits, dots, dashes and underscores", kLongestLabel));
}

bool Hold::held() const { return access(program().c_str(), F_OK) == 0; }

void Hold::begin(const Config& config) const {
  if (held())
    throw ConfigError("this router is held already; install the change and run --stage, or run --release");
  os::make_folders(config.state_dir + "/held", 0700);
  unlink(folder_.c_str());
  os::check(symlink(real_path(config.state_dir + "/held").c_str(), folder_.c_str()),
            "cannot make " + folder_);
  unlink((folder_ + "/staged").c_str());
  save_durably(folder_ + "/tidemesh.toml", os::bytes_of(os::read_text(config_path_)), 0600);
  save_durably(program(), os::read_file(kSelf, kLargestProgram), 0700);
}

void Hold::stage(const Config& fresh, const std::string& label) const {
  check_label(label);
  if (!held()) throw ConfigError("this router is not held; run --hold before you install a change");
  if (os::read_text_if_there(spent_label_path(fresh)) == label)
    throw ConfigError(fmt::format(
        "the last switch was to {}, so this router would switch at once; choose a new label", label));
  refuse_lost_addresses(read_config(), fresh);
  const std::string installed = real_path(kSelf);
  save_durably(folder_ + "/staged",
               os::bytes_of(fmt::format("{}\n{}\n{}\n{}", label, installed, version_of(installed),
                                        version_of(config_path_))),
               0600);
}

std::string Hold::staged() const {
  const std::string text = os::read_text_if_there(folder_ + "/staged");
  const std::vector<std::string_view> lines = os::split(text, '\n');
  const bool unchanged = lines.size() == 4 && held() && lines[2] == version_of(std::string(lines[1])) &&
                         lines[3] == version_of(config_path_);
  return unchanged ? std::string(lines[0]) : "";
}

Config Hold::read_config() const {
  return held() ? shell::read_config(folder_ + "/tidemesh.toml", config_path_)
                : shell::read_config(config_path_);
}

void Hold::enter(char** argv) const {
  if (!held() || real_path(program()) == real_path(kSelf)) return;
  os::check(execv(program().c_str(), argv), "cannot run " + program());
}

// The program goes first, since that is what ends the hold.
void Hold::release() const {
  if (held()) os::check(unlink(program().c_str()), "cannot remove " + program());
  for (const char* name : {"/tidemesh.toml", "/staged"}) unlink((folder_ + name).c_str());
}

void Hold::switch_over(const Config& config) const {
  os::try_to_save(spent_label_path(config), os::bytes_of(staged()));
  release();
}

}  // namespace tidemesh::shell
