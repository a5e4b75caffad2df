#pragma once

#include "base/bytes.hpp"

// A fuzzer's input is a script of what happens to one router. Any bytes are a valid script.
namespace tidemesh::fuzz {

struct Step {
  enum class Kind : uint8_t {
    multicast,     // a mesh packet from neighbour `who`
    unicast,       // likewise
    frame,         // on the access side
    mended_frame,  // with its checksum put right first, so that a mutation gets past it
    station,       // hostapd's event `who`, about the MAC address in `bytes`
    saved,         // fails if `who` is odd
    interface,     // up if `who` is odd
    uplink,        // likewise
    idle,          // for `who` tenths of a second
    drain,
    order,  // the operator's: a survey, a trace of the pool's address `who`, and a notice of `bytes`
    count,
  };

  Kind kind{};
  uint8_t after_ms = 0;
  uint8_t who = 0;
  Buffer bytes;  // its own allocation, so that the sanitizer sees a read past the end
};

std::vector<Step> read_script(Reader& in);
void write_script(Writer& out, std::span<const Step> steps);

}  // namespace tidemesh::fuzz
