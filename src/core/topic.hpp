#pragma once

#include "base/bytes.hpp"

namespace tidemesh {

// The first byte of a message between routers. docs/wire.md has the formats.
enum class Topic : uint8_t {
  // Between the mesh layers of neighbours.
  batch = 16,
  stream_end,
  request,
  gone,
  fetch,
  page,
  letters,
  echo,
  echoed,
  // To a neighbour.
  pull = 1,
  pulled,
  digest,
  suspects,
  handover,
  agreed = 7,
  compare,
  forming,
  former_eras,
  standings = 14,
  standings_heard,
  former_sizes = 26,
  copy_word,
  disputed,
  disputed_heard,
  ask_sums,
  sums,
  // To any router.
  handed_over = 32,
  outdated,
  confirm,
  confirmed,
  keep,
  kept,
  borrow,
  loan,
  give_back,
  introduce,
  welcome,
  answering,
  when_seen,
  last_seen,
  recall = 56,
  unused,
  conceded,
  challenge,
  ruling,
  ask_quiet,
  quiet,
  lapsed,
  peers = 64,
  namesake = 72,
  radios = 80,
  unlisted = 88,
  ask_idle,
  idle,
  hints,
  hints_taken,
  scout = 94,
  // The operator's.
  parcel = 96,
  receipt,
  introduction,
  question,
  answer,
  probe,
  report,
  record_digest,
  records,
  record_pull,
  record_wanted,
  record_offer,
  record_choice,
  record_keep,
  record_kept,
  bundle_offer = 120,
  bundle_want,
  bundle_piece,
};

inline Writer message(Topic topic) {
  Writer out;
  out.u8(static_cast<uint8_t>(topic));
  return out;
}

}  // namespace tidemesh
