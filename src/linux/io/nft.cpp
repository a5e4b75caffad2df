#include "linux/io/nft.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::os {
namespace {

constexpr const char* kProgram = "/usr/sbin/nft";
constexpr size_t kLongestOutput = 1 << 20;

void run_nft(std::vector<std::string> arguments, const char* family = "inet",
             const char* table = kFirewallTable) {
  const std::string doing =
      fmt::format("{} needs nftables, and cannot run {}",
                  table == std::string_view(kFirewallTable) ? "a border" : "it", kProgram);
  std::array<int, 2> ends{};
  check(pipe2(ends.data(), O_CLOEXEC), doing);
  const Fd from_child(ends[0]);
  Fd to_parent(ends[1]);
  posix_spawn_file_actions_t outputs;
  posix_spawn_file_actions_init(&outputs);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&outputs, to_parent.get(), output);
  arguments.insert(arguments.begin(), kProgram);
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& each) { return each.data(); });
  pid_t child = 0;
  const int error = posix_spawn(&child, kProgram, &outputs, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&outputs);
  if (error != 0) fail(error, doing);
  to_parent = Fd();
  const Buffer output = read_all(from_child, kLongestOutput, doing);
  int status = 0;
  if (waitpid(child, &status, 0) == child && status == 0) return;
  // The first line has the cause, and the rest quotes the whole table.
  const std::string cause(output.begin(), std::ranges::find(output, '\n'));
  fail(ECANCELED, fmt::format("nft refuses the table {} {} ({})", family, table, trim(cause)));
}

// Only a table that exists can be deleted.
std::string removal(const char* table, const char* family = "inet") {
  return fmt::format("table {1} {0}\ndelete table {1} {0}\n", table, family);
}

std::string replacement(const FirewallText& text) {
  return fmt::format("{}table inet {} {{\n{}}}\n{}", removal(kFirewallTable), kFirewallTable, text.chains,
                     text.ports_table.empty() ? removal(kPortsTable) : text.ports_table);
}

}  // namespace

void replace_table(const char* family, const char* table, const std::string& chains) {
  run_nft({fmt::format("{}table {} {} {{\n{}}}\n", removal(table, family), family, table, chains)}, family,
          table);
}

void remove_table(const char* family, const char* table) { run_nft({removal(table, family)}, family, table); }

void load_firewall(const FirewallText& text) { run_nft({replacement(text)}); }

void rehearse_firewall(const FirewallText& text) { run_nft({"--check", replacement(text)}); }

void remove_firewall() {
  if (access(kProgram, X_OK) == 0) run_nft({removal(kFirewallTable) + removal(kPortsTable)});
}

}  // namespace tidemesh::os
