#pragma once

#include "ownership/environment.hpp"

// Which addresses the table shows to be free. A steward also knows what it has lent.
namespace tidemesh::ownership {

// Two routers that draw from one arc are likely to draw the same address.
bool small(const Environment& env);
// The pool is so small or so full that a spent address may soon go to another phone.
bool tight(const Environment& env);

// For a phone that is using the address already: no other phone has it, or may get it back unasked.
bool may_keep(const Environment& env, Ipv4 address, Mac phone);
// For any other: no lease, quarantine or rest keeps the phone from the address.
bool vacant(const Environment& env, Ipv4 address, Mac phone);
bool vacant(const Environment& env, Ipv4 address, Mac phone, Grade grade);
// It is vacant, or a canvass may show that it is.
bool may_be_vacant(const Environment& env, Ipv4 address, Mac phone);

// For a phone that no router would lend an address.
Shortage shortage(const Environment& env, Mac phone);

// No router that is out of reach may be handing it out, or the last of them has been gone for minutes.
bool may_draw(const Environment& env, Ipv4 address);

// Where a router looks for addresses of that grade.
Ring::Arc arc_of(const Environment& env, RouterId router, Grade grade);

}  // namespace tidemesh::ownership
