#pragma once

#include "ownership/environment.hpp"

// The ways in which a phone's claims on an address end before their time.
namespace tidemesh::ownership {

// It has lost a conflict.
void revoke(Environment& env, Mac phone, Ipv4 address);

// `heard` is when its DECLINE came.
void decline(Environment& env, Mac phone, Ipv4 address, Stamp heard);

// Nothing can order a RELEASE against requests at other routers, so it frees no address. Each claim is
// replaced by one that lasts as long, but loses to any other and is not firm.
void release(Environment& env, Mac phone, Ipv4 address);

// Of one phone's records: whether it has released that address, or has since been granted another. A
// new prefix shows nothing of the address that it uses for IPv4.
bool seems_unused(const table::ClaimList& records, Ipv4 address, Time now);

// The winner has failed a challenge. Its claim is released, which can be undone. It is ended only if it would
// still bar the challenger, whose lease may be beyond a split.
void give_way(Environment& env, Mac winner, Ipv4 address, Mac challenger);

}  // namespace tidemesh::ownership
