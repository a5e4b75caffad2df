#include "daemon/http.hpp"

#include "linux/io/text.hpp"

namespace tidemesh::shell {

Get parse_get(std::string_view request) {
  const std::vector<std::string_view> words = os::split(request.substr(0, request.find('\r')), ' ');
  if (words.size() != 3 || words[0] != "GET") return {};
  const std::vector<std::string_view> parts = os::split(words[1], '?');
  return {parts[0], parts.size() > 1 ? parts[1] : ""};
}

std::string http_head(std::string_view type, std::optional<size_t> length, std::string_view status) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}; charset=utf-8\r\n{}Cache-Control: no-store\r\nConnection: "
      "close\r\n\r\n",
      status, type, length ? fmt::format("Content-Length: {}\r\n", *length) : "");
}

Answer http_answer(std::string_view type, std::string_view body) {
  return once(http_head(type, body.size()).append(body));
}

Answer not_found(std::string_view hint) {
  return once(http_head("text/plain", hint.size(), "404 Not Found").append(hint));
}

}  // namespace tidemesh::shell
