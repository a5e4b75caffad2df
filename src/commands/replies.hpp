#pragma once

#include "commands/json.hpp"
#include "linux/io/stream_server.hpp"

// Answers on the control socket: one JSON object a line, and then an end.
namespace tidemesh::shell {

using Answer = os::StreamServer::Answer;
using Reply = os::StreamServer::Reply;

// A page takes about a millisecond to make, which a handover may have to wait.
inline constexpr size_t kPageLines = 128;
inline constexpr std::string_view kEnd = "{\"end\":true}\n";

inline std::string line_of(const Json& object) {
  return object.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

inline Answer once(std::string text) {
  return [text = std::move(text)](std::string& out) {
    out += text;
    return false;
  };
}

inline Answer one_object(const Json& object) { return once(line_of(object).append(kEnd)); }

// For a request that was good, and could not be carried out.
inline Answer failure(const std::string& error) {
  return once(line_of({{"error", error}, {"failed", true}}));
}

// `lines_of` gives the lines of each item in turn.
inline Answer paged(size_t count, std::function<std::string(size_t)> lines_of, size_t page = kPageLines) {
  return [=, lines_of = std::move(lines_of), next = size_t{0}](std::string& out) mutable {
    for (const size_t end = std::min(next + page, count); next < end; ++next) out += lines_of(next);
    if (next == count) out += kEnd;
    return next < count;
  };
}

inline Answer with_head(std::string head, Answer body) {
  return [head = std::move(head), body = std::move(body)](std::string& out) mutable {
    out += std::exchange(head, {});
    return body(out);
  };
}

// Runs `make` once `ready` says so.
inline Reply when(std::function<bool()> ready, std::function<Answer()> make) {
  return Reply::later(
      [ready = std::move(ready), make = std::move(make)] { return ready() ? make() : nullptr; });
}

}  // namespace tidemesh::shell
