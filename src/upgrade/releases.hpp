#pragma once

#include <string>

// Which release may follow which. Each refusal throws, and says what to do instead. A version is given as
// `tidemeshd --version` prints it.
namespace tidemesh::shell {

// Tells the programs that this daemon runs, such as an update's, which release is asking.
void name_this_release();

// For `--version`. Every release asks that of an update's program before it tries it, and shows the refusal.
void refuse_daemon_that_cannot_mix();

void refuse_update_to(const std::string& version);

// The held program is the way back, so it must be able to read what this one saves.
void refuse_switch_from(const std::string& held_version);

}  // namespace tidemesh::shell
