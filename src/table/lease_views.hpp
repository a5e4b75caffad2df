#pragma once

#include "mesh/mesh.hpp"
#include "table/table.hpp"

namespace tidemesh::table {

// One view for each phone that has a live lease on the address, or an ending that is still remembered.
void add_lease_views(const Context& context, const Table& table, const mesh::Mesh& mesh,
                     const babel::Speaker& speaker, Ipv4 address, std::vector<LeaseView>& views);

}  // namespace tidemesh::table
