#pragma once

#include "checks/inquiry.hpp"

// When a phone is owed its packets.
namespace tidemesh::lab {

// The router that the phone stood at before this stay, or kNone.
RouterIndex previous_router(const Ledger& ledger, PhoneIndex phone, const Stay& stay);

// The access point may still list it from an earlier stay, and then reports no association.
bool still_listed(const Ledger& ledger, PhoneIndex phone, const Stay& stay);

// When the phone could first be found at this stay with this address. Far ahead if it never could.
Duration findable_from(const Hold& hold, const Stay& stay);

// The address may rightly lead elsewhere at `t`: it is shared, or in a conflict that is not yet due, or its
// router cannot take it.
bool address_in_doubt(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t);

// Every deadline for the phone to be reached has passed by `t`, as far as its own end goes.
bool owed(const Inquiry& inquiry, PhoneIndex phone, Duration t);

}  // namespace tidemesh::lab
