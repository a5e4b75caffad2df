#pragma once

#include <string>
#include <vector>

namespace tidemesh::os {

struct Outcome {
  bool succeeded = false;
  std::string complaint;  // the first line of its output, or why it did not start
};

// Runs a program from the PATH, and waits for it.
Outcome run(std::vector<std::string> command);

}  // namespace tidemesh::os
