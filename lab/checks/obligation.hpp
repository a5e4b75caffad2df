#pragma once

#include "checks/inquiry.hpp"

// When a phone is owed its packets.
namespace tidemesh::lab {

// The router that the phone stood at before this stay, or kNone.
RouterIndex previous_router(const Ledger& ledger, PhoneIndex phone, const Stay& stay);

// Since when the phone has used the hold's address without a break, at `t`. Far ahead if it is not using it.
Duration findable_from(const Ledger& ledger, const Hold& hold, Duration t);

// Routers cannot tell whether the phone came to this stay's router after it was last at another, or before.
bool order_in_doubt(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t);

// The address may rightly lead elsewhere at `t`, or nowhere.
bool address_in_doubt(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t);

// Every deadline for the phone to be reached has passed by `t`, as far as its own end goes, if it has had no
// packets since `missing_since`.
bool owed(const Inquiry& inquiry, PhoneIndex phone, Duration t, Duration missing_since);

}  // namespace tidemesh::lab
