#include "ctl/updates.hpp"

#include <fcntl.h>

#include <filesystem>

#include "commands/client.hpp"
#include "daemon/config.hpp"
#include "linux/io/process.hpp"
#include "records/packing.hpp"
#include "records/signing.hpp"
#include "upgrade/hold.hpp"
#include "upgrade/slots.hpp"

namespace tidemesh::ctl {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLargestProgram = 256 << 20;

struct Removed {
  fs::path path;
  ~Removed() {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  }
};

// The package itself, if that is a bare program.
std::string program_in(const std::string& package, const fs::path& scratch) {
  if (shell::processor_of(package)) return package;
  const auto unpack = [&](std::vector<std::string> command) {
    if (const os::Outcome outcome = os::run(std::move(command)); !outcome.succeeded)
      throw std::invalid_argument(fmt::format("cannot unpack {}: {}", package, outcome.complaint));
  };
  package.ends_with(".deb") ? unpack({"dpkg-deb", "-x", fs::absolute(package), scratch})
                            : unpack({"tar", "-xzf", fs::absolute(package), "-C", scratch});
  if (const fs::path inner = scratch / "data.tar.gz"; fs::exists(inner))
    unpack({"tar", "-xzf", inner, "-C", scratch});
  return scratch / "usr/bin/tidemeshd";
}

void add_program(const std::string& package, std::map<uint32_t, Buffer>& parts) {
  std::string folder = fs::temp_directory_path() / "tidemesh-bundle-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) os::fail(errno, "cannot make " + folder);
  const Removed scratch{folder};
  const std::string program = program_in(package, scratch.path);
  const auto processor = fs::is_regular_file(program) ? shell::processor_of(program) : std::nullopt;
  if (!processor) throw std::invalid_argument(package + " has no program at usr/bin/tidemeshd");
  const Buffer code = os::read_file(program, kLargestProgram);
  if (parts.try_emplace(*processor, code).first->second != code)
    throw std::invalid_argument(package + " is for the same processor as an earlier package");
}

// A router has no memory to hold it all.
void copy_bundle(const std::string& from, const std::string& to) {
  const os::Fd source(from == "-" ? dup(STDIN_FILENO) : open(from.c_str(), O_RDONLY | O_CLOEXEC));
  os::check(source.get(), "cannot read " + from);
  os::make_folders(os::folder_of(to), 0700);
  const os::Fd copy(
      os::check(open(to.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "cannot write " + to));
  Buffer block(admin::kBlockSize);
  size_t total = 0;
  while (const size_t size =
             os::check(read(source.get(), block.data(), block.size()), "cannot read " + from)) {
    total += size;
    if (total > admin::kLargestBody + block.size())
      throw std::invalid_argument("that is too large for a bundle");
    os::write_all(copy, Bytes(block).first(size), "cannot write " + to);
  }
}

Json ask_one(const std::string& socket, const Json& request) {
  Json answer;
  shell::ask(shell::reach_daemon(socket), request, [&](Json line) { answer = std::move(line); });
  return answer;
}

}  // namespace

void write_bundle(const BundleOrder& order, const SecretKey& secret) {
  // So a package that is named first by mistake is not written over.
  if (!order.file.ends_with(".bundle"))
    throw std::invalid_argument("name the file to make first, such as next.bundle, and then the packages");
  const admin::Manifest manifest{.serial = std::chrono::floor<std::chrono::milliseconds>(
                                     std::chrono::system_clock::now().time_since_epoch()),
                                 .label = fs::path(order.file).stem(),
                                 .trial = Seconds(order.trial_s)};
  shell::check_label(manifest.label);
  std::map<uint32_t, Buffer> parts;
  const shell::UpdateSettings settings =
      order.settings.empty() ? shell::UpdateSettings() : shell::read_settings_for_update(order.settings);
  if (!settings.all.empty())
    parts[admin::Manifest::Part::kSettings].assign(settings.all.begin(), settings.all.end());
  Writer packed;
  records::Preceding preceding;
  for (const records::Record& record : records::settings_records({manifest.serial, settings.for_phones}))
    pack(packed, preceding, signed_with(secret, record));
  parts[admin::Manifest::Part::kRecords] = packed.take();
  for (const std::string& package : order.packages) add_program(package, parts);
  os::save_durably(order.file, shell::make_bundle(manifest, parts, secret), 0644);
  if (settings.all.empty()) os::log("This bundle has no settings, so it ends those of any earlier one.");
}

Json give_bundle(const std::string& file, const std::string& socket) {
  const shell::Slots slots(ask_one(socket, {{"command", "status"}}).at("state_dir").get<std::string>());
  const auto process = static_cast<unsigned>(getpid());
  const std::string copy = slots.given(process).path();
  // With it goes what an interrupted command has left.
  const Removed folder{os::folder_of(copy)};
  copy_bundle(file, copy);
  return ask_one(socket, {{"command", "update"}, {"given", process}});
}

Json update_progress(const std::vector<Json>& routers) {
  const auto update_of = [](const Json& router) { return router.value("update", Json()); };
  const auto serial_of = [&](const Json& router) {
    return update_of(router).is_null() ? 0 : update_of(router).at("serial").get<int64_t>();
  };
  const auto latest = std::ranges::max_element(routers, {}, serial_of);
  if (latest == routers.end() || serial_of(*latest) == 0) return nullptr;
  Json progress{{"label", update_of(*latest).at("label")},
                {"wave", 0},
                {"stopped", false},
                {"lead", nullptr},
                {"least_percent", 100},
                {"troubles", Json::array()}};
  std::map<std::string, size_t> counts;
  for (const Json& router : routers) {
    if (serial_of(router) != serial_of(*latest)) {
      ++counts[router.at("version").is_null() ? "unheard" : "unaware"];
      continue;
    }
    const Json update = update_of(router);
    const Json& name = router.at("name");
    ++counts[update.at("step")];
    progress["wave"] = std::max(progress["wave"], update.at("wave"));
    if (update.at("stopped") == true) progress["stopped"] = true;
    if (update.at("leads") == true) progress["lead"] = name;
    if (update.at("step") == "fetching")
      progress["least_percent"] = std::min(progress["least_percent"], update.at("percent"));
    if (update.at("step") == "went_back" || update.at("step") == "unable" ||
        !update.value("reason", "").empty())
      progress["troubles"].push_back(
          {{"name", name}, {"step", update.at("step")}, {"reason", update.at("reason")}});
  }
  progress["routers"] = counts;
  return progress;
}

}  // namespace tidemesh::ctl
