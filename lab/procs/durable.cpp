#include "procs/durable.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>

#include "procs/sandbox.hpp"
#include "report/history.hpp"
#include "world/options.hpp"

namespace tidemesh::lab::procs {

fs::path state_root(const ProcsOptions& options) {
  const fs::path own = Sandbox::kRoot;
  if (options.state.empty()) return own / "state";
  make_folder(options.state);
  fs::path root = fs::canonical(options.state);
  if (*root.lexically_relative(own).begin() != "..")
    throw BadInput(fmt::format("--state cannot lie in {}, which the lab replaces", own.native()));
  // A run that never began leaves only empty folders.
  const bool used =
      std::ranges::any_of(fs::recursive_directory_iterator(root),
                          [](const fs::directory_entry& entry) { return !entry.is_directory(); });
  if (used != options.recover.empty()) return root;
  throw BadInput(
      fmt::format("--state: {} {}", options.state, used ? "is not empty" : "has nothing to recover from"));
}

LeaseFile::LeaseFile(const Scenario& scenario, const std::string& path)
    : scenario_(scenario),
      file_(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0644)) {
  if (!file_) throw BadInput(fmt::format("cannot write {}: {}", path, std::strerror(errno)));
}

void LeaseFile::add(const Sight& sight) const {
  constexpr std::array kOfLeases{Saw::ack, Saw::nak, Saw::released, Saw::expired, Saw::declined};
  if (std::ranges::count(kOfLeases, sight.saw) == 0) return;
  const std::string line = history_line(scenario_, sight);
  must(write(file_.get(), line.data(), line.size()), "write the file of leases");
}

}  // namespace tidemesh::lab::procs
