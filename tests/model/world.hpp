#pragma once

#include <memory>

#include "ownership/ownership.hpp"

// Three routers, two addresses and three phones, round the router's own ownership rules. Two routers are a
// quorum.
namespace tidemesh::model {

using ownership::Safeguard;
using ownership::Ticket;
using table::Claim;

inline constexpr size_t kRouters = 3;
inline constexpr size_t kPhones = 3;
inline constexpr uint32_t kAddresses = 2;
inline constexpr Seconds kBriefLease = 2min;
using Index = uint8_t;

// How often each thing may happen in one run. Within that, every order is searched.
struct Budget {
  uint8_t requests = 0;
  uint8_t stale_requests = 0;  // of those, how many name an address that the phone was never given
  uint8_t offers = 0;          // of those, how many go by OFFER and REQUEST
  uint8_t releases = 0;
  uint8_t late_releases = 0;  // a RELEASE waits in its router, while all else goes on
  uint8_t late_declines = 0;
  uint8_t challenges = 0;    // a winner that has been let go gives way
  uint8_t timeouts = 0;      // a short timer fires, however little time has passed
  uint8_t recalls = 0;       // a steward's Recall is not lost
  uint8_t rejoins = 0;       // a steward asks a router that is back from a split. No invariant rests on that.
  uint8_t failed_saves = 0;  // of claims. One that hangs is a step that is never taken.
  uint8_t crashes = 0;
  uint8_t lost_disks = 0;  // a router that has crashed returns with an old or an empty disk
  uint8_t cuts = 0;        // a router is cut off, and may be joined again
  uint8_t waits = 0;       // seconds pass, while messages and news stand still
  uint8_t ages = 0;        // most of a lease passes, once news has reached every router that it can
  auto fields() {
    return std::tie(requests, stale_requests, offers, releases, late_releases, late_declines, challenges,
                    timeouts, recalls, rejoins, failed_saves, crashes, lost_disks, cuts, waits, ages);
  }
};

struct Bounds {
  Budget budget;
  bool resident = false;   // the first phone starts with a lease that every router knows
  bool late = false;       // that lease has a second left
  bool full = false;       // the second phone starts with a lease too, on the other address
  bool newcomer = false;   // the second address's owner has yet to start for the first time
  bool apart = false;      // the first router has been cut off for a while
  bool stranded = false;   // the first phone starts with a lease that only that router knows
  bool rebooted = false;   // that router has been off for some seconds since, in which a resident has renewed
  bool unheard = false;    // the late lease has been renewed beyond that router's cut, and has run out there
  bool unready = false;    // and has yet to become ready
  bool brief = false;      // leases are shorter than the long rest
  bool roomy = false;      // the pool counts as large
  bool crowded = false;    // the pool counts as tight, though not small
  bool unlisted = false;   // no access point lists the phones, so their new leases are tentative
  bool unguarded = false;  // a late ending is taken though a claim on its address has come meanwhile
  // Only this router's disk has worked since the resident's grant. It has renewed the lease there until the
  // others' claims were long over. Then came a blackout.
  std::optional<unsigned> only_disk;
  std::optional<Safeguard> without;
};

// NOLINTNEXTLINE(bugprone-exception-escape): moving a small vector to one of its own type never allocates
struct Router {
  explicit Router(RouterId name);

  RouterId id;
  bool up = false;
  bool restarted = false;
  bool ready = true;
  bool disk_hangs = false;
  ownership::Ownership ownership;
  ownership::Ring ring;
  table::ClaimList table;  // these two are sorted
  table::ClaimList disk;
  Time stopped;
  Duration clock_lag{};
  uint8_t nonces = 0;
  uint64_t hash = 0;
  auto fields() {
    return std::tie(id, up, restarted, ready, disk_hangs, ownership, ring, table, disk, stopped, clock_lag,
                    nonces);
  }
};

// Something that is under way, and may happen next or never.
struct Pending {
  enum class Kind : uint8_t { message, save, witness, save_loan, ending };

  Kind kind{};
  RouterId from;
  RouterId to;
  ownership::Message message;
  Claim record;
  Ticket ticket = 0;
  uint64_t hash = 0;
  auto fields() { return std::tie(kind, from, to, message, record, ticket); }
};

struct Phone {
  struct Lease {
    Ipv4 address;
    Time until;
    bool firm = false;
    bool witnessed = false;
    bool drawn = false;     // the phone had asked for any address
    bool resident = false;  // it has only been renewed since every router knew it
    auto fields() { return std::tie(address, until, firm, witnessed, drawn, resident); }
  };

  std::optional<Lease> lease;  // by the last ACK that it heard
  std::optional<Index> asking_at;
  access::LeaseRequest request;
  auto fields() { return std::tie(lease, asking_at, request); }
};

// What has happened that weakens a promise.
struct History {
  bool split = false;
  bool aged_apart = false;     // a lease may have run out on one side of a split, or on a disk
  bool long_alone = false;     // time has passed since the router that is cut off was
  bool stand_in_lent = false;  // an absent owner's address went out, for want of any other
  bool disk_lost = false;
  bool one_disk = false;   // no other has had the resident's renewals
  bool overtaken = false;  // a Borrow came after its GiveBack or its claim, so only a recall ends the loan
  bool forgetful_lent = false;  // so did one whose owner or last borrower had lost its disk
  uint8_t ever_lent = 0;        // a bit for each address
  uint8_t ever_started = 0;     // and for each router
  auto fields() {
    return std::tie(split, aged_apart, long_alone, stand_in_lent, disk_lost, one_disk, overtaken,
                    forgetful_lent, ever_lent, ever_started);
  }
};

// A copy shares the routers that do not change.
struct World {
  std::array<std::shared_ptr<const Router>, kRouters> routers;
  std::vector<std::shared_ptr<const Pending>> pending;  // sorted by hash, with no two alike
  std::array<Phone, kPhones> phones;
  std::optional<Index> cut_off;
  Time now = Time{} + 1h;
  Budget left;
  History history;
  const char* fault = nullptr;

  uint64_t hash() const;
  std::optional<Index> running(RouterId id) const;
  bool joined(Index a, Index b) const;
};

// As a disk gives it back. No router dates it, as if its era were forgotten.
Claim recalled(Claim record);
Ipv4 address_at(uint32_t index);
Mac mac_of(Index phone);
// The first owns the first address, and the second the second. The third comes between them on the ring.
uint32_t hardware_of(Index router);

}  // namespace tidemesh::model
