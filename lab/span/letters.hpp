#pragma once

#include "span/packing.hpp"
#include "world/letter.hpp"
#include "world/log.hpp"
#include "world/phone.hpp"
#include "world/plan.hpp"

// What one World sends to another. None of it can start, stop or signal a process: the letters that do are
// written by each router's own site, from the scenario, and are refused here.
namespace tidemesh::lab::span {

void pack_letter(Packer& out, const Letter& letter);

// These two throw Malformed for anything that names a router, link, phone or step that the plan lacks.
Letter unpack_letter(Unpacker& in, const Plan& plan);
void check_log(const Log& log, const Plan& plan);

}  // namespace tidemesh::lab::span
