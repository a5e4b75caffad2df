#pragma once

#include "commands/replies.hpp"

// As much of HTTP as a scraper and a browser need: one GET on each connection.
namespace tidemesh::shell {

struct Get {
  std::string_view path;  // empty for any other request
  std::string_view query;
};
Get parse_get(std::string_view request);

// With no length, the body ends with the connection.
std::string http_head(std::string_view type, std::optional<size_t> length,
                      std::string_view status = "200 OK");
Answer http_answer(std::string_view type, std::string_view body);
Answer not_found(std::string_view hint);

}  // namespace tidemesh::shell
