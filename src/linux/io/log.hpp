#pragma once

#include <fmt/format.h>

#include <string>

// The log, which is standard error.
namespace tidemesh::os {

// From now on nobody waits for the log's reader. Lines are queued, and past a bound dropped and counted.
void queue_log();
// Starts the thread that writes the queue, which takes the caller's capabilities and blocked signals.
void start_log();

// Control characters are shown as '?', since names and errors come from outside.
void log_line(std::string line);

template <typename... Arguments>
void log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  log_line(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace tidemesh::os
