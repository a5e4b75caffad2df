#pragma once

#include "commands/replies.hpp"
#include "linux/io/disk.hpp"

namespace tidemesh::shell {

// Gives the answer to an order once that is synced, here and at a second router, or else says that it is not.
inline Reply confirmation(os::Disk& disk, Answer answer, os::Disk::Receipt saved, os::Disk::Receipt copied) {
  // tidemeshctl waits 15 s for an answer, which may include a survey.
  static constexpr Duration kSavedWithin = 8s;
  return Reply::later([&disk, answer = std::move(answer), saved = std::move(saved),
                       copied = std::move(copied), asked = os::now()]() -> Answer {
    if (saved() && copied()) return answer;
    if (os::now() - asked < kSavedWithin) return nullptr;
    if (saved())
      return failure(
          "the order is in force here, but no other router has saved it, so it would be lost with this "
          "router's disk; look for faults in `tidemeshctl routers`");
    const std::string problem = disk.problem(os::now());
    return failure("the order is in force, but a power cut could undo it until this router has saved it: " +
                   (problem.empty() ? "the disk is slow" : problem));
  });
}

}  // namespace tidemesh::shell
