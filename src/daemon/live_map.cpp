#include "daemon/live_map.hpp"

#include "daemon/http.hpp"

namespace tidemesh::shell {
namespace {

constexpr std::string_view kPage =
#include "generated/live_map.inc"
    ;

Reply over_http(const Reply& reply) {
  const std::string head = http_head("application/x-ndjson", std::nullopt);
  if (reply.answer) return {with_head(head, reply.answer)};
  return Reply::later([head, awaited = reply.awaited] {
    Answer answer = awaited();
    return answer ? with_head(head, std::move(answer)) : nullptr;
  });
}

}  // namespace

Reply serve_map(std::string_view request, const std::function<Reply(const Json&)>& ask) {
  const Get get = parse_get(request);
  if (get.path == "/") return {http_answer("text/html", kPage)};
  if (get.path == "/topology" || get.path == "/trace" || get.path == "/show")
    return over_http(ask({{"command", get.path.substr(1)}, {"what", get.query}}));
  return {not_found("The map is at /.")};
}

}  // namespace tidemesh::shell
