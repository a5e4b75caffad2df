// Input: a packet that has come back to a border's checks.
#include "admin/uplink_echo.hpp"

#include <cassert>

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tidemesh;
  // A reset draws no other.
  if (const auto answer = admin::read_answer_to_knock({data, size}))
    assert(!admin::read_answer_to_knock(encode(answer->reset)));
  const std::optional<admin::UplinkEcho> echo = admin::read_uplink_echo({data, size});
  if (!echo) return 0;
  // A ping is no answer until its type is changed, and then it gives the same again.
  Buffer packet = encode(admin::UplinkPing{.echo = *echo});
  assert(!admin::read_uplink_echo(packet));
  packet.at(echo->v4 ? 20 : 40) = echo->v4 ? 0 : 129;
  assert(admin::read_uplink_echo(packet) == echo);
  return 0;
}
