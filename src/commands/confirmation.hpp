#pragma once

#include "commands/replies.hpp"
#include "linux/io/disk.hpp"

namespace tidemesh::shell {

// Gives the answer to an order once that is synced, or else says that it is not.
inline Reply confirmation(os::Disk& disk, Answer answer, os::Disk::Receipt saved) {
  // tidemeshctl waits 15 s for an answer, which may include a survey.
  static constexpr Duration kSavedWithin = 8s;
  return Reply::later([&disk, answer = std::move(answer), saved = std::move(saved),
                       asked = os::now()]() -> Answer {
    if (saved()) return answer;
    if (os::now() - asked < kSavedWithin) return nullptr;
    const std::string problem = disk.problem(os::now());
    return failure("the order is in force, but a power cut could undo it until this router has saved it: " +
                   (problem.empty() ? "the disk is slow" : problem));
  });
}

}  // namespace tidemesh::shell
