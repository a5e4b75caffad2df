#pragma once

#include <functional>
#include <string>

namespace tidemesh::lab {

// How a job ended.
struct Ending {
  bool returned = false;
  std::string text;  // what it returned, or else why it died
};

// Runs jobs 0 to `count` - 1, `width` at a time, each in a process of its own, so that a failed assertion or
// an endless loop is a result like any other. `done` is called in this process, which must have no other
// threads.
void run_in_children(size_t count, size_t width, const std::function<std::string(size_t)>& job,
                     const std::function<void(size_t, const Ending&)>& done);

}  // namespace tidemesh::lab
