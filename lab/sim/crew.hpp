#pragma once

#include <cstdint>
#include <functional>

namespace tidemesh::lab {

// Does rounds of `tasks` tasks on `threads` threads. When a round's last task is done, `plan` is called, with
// nothing else running, and says whether there is another round.
//
// Each thread begins with the same tasks every round, whose memory its cache still holds, and then takes what
// others have not begun. A round waits for tasks and not for threads, so one that the system has put aside
// seldom holds up the rest.
void work_in_rounds(uint32_t threads, uint32_t tasks, const std::function<void(uint32_t)>& task,
                    const std::function<bool()>& plan);

}  // namespace tidemesh::lab
