#pragma once

namespace tidemesh::os {

// A border has the kernel keep quiet UDP flows for minutes, and the kernel has one timeout for all ports.
// Questions to a resolver would then use up the NAT's ports toward it, so this has it forget those that are
// over. It walks all connections, and throws if the kernel refuses.
void forget_old_questions();

}  // namespace tidemesh::os
