#pragma once

#include "world/world.hpp"

namespace CLI {
class App;
}

namespace tidemesh::lab {

// Declares the arguments of `tidemesh-lab run` that both engines take.
void add_run_options(CLI::App& command, RunOptions& options);

// With its parents. Throws BadInput if it cannot be made, or cannot be written to.
void make_folder(const std::string& path);

}  // namespace tidemesh::lab
