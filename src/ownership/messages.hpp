#pragma once

#include "core/messages.hpp"
#include "table/claim.hpp"

// What routers say to each other about who may have an address. docs/leases.md has the rules.
namespace tidemesh::ownership {

using table::Claim;
using table::Stamp;

// Names one step of one router's work, so that a late or repeated answer is never taken for another's.
using Ticket = uint32_t;

// The addresses that a borrower will accept, from the best. It moves on only when no router has the better
// kind.
enum class Grade : uint8_t {
  unused,   // no record or location is left of them
  spent,    // their last lease has ended, or their owner has just restarted
  resting,  // their last lease has only just run out, and a canvass must show that no router has renewed it
  absent,   // their owner, or former owner, has been out of reach for minutes
  none,     // a router asks itself for this last: its own addresses that a former owner may have too
};

// Asks a steward to set an address aside for a phone.
struct Borrow {
  static constexpr Topic kTopic = Topic::borrow;
  Ticket ticket = 0;
  Mac phone;
  uint16_t nonce = 0;           // of the claim that will follow
  std::optional<Ipv4> address;  // nothing: any of `grade`
  Grade grade = Grade::unused;
  bool in_use = false;   // the phone says that it has a lease on `address`
  bool enquiry = false;  // it only asks what is left, and is to be refused
  auto fields() { return std::tie(ticket, phone, nonce, address, grade, in_use, enquiry); }
};

// The steward's answer.
struct Loan {
  enum class Verdict : uint8_t {
    later,    // it is not ready
    refused,  // the address is taken, or it has none
    backed,   // `stamp` may be the claim's generation
    lent,     // a router that is out of reach may have handed it out too: generation 0
  };

  static constexpr Topic kTopic = Topic::loan;
  Ticket ticket = 0;
  Verdict verdict = Verdict::later;
  Ipv4 address;
  Stamp stamp = 0;
  Grade left = Grade::none;  // with a refusal of any address: the best that it has
  auto fields() { return std::tie(ticket, verdict, address, stamp, left); }
};

// The borrower has not used that loan, and never will.
struct GiveBack {
  static constexpr Topic kTopic = Topic::give_back;
  Ticket ticket = 0;
  auto fields() { return std::tie(ticket); }
};

// From a router that has started to one before it on the ring, which may have been handing out its arc.
struct Introduce {
  static constexpr Topic kTopic = Topic::introduce;
  uint32_t offset = 0;  // into the arc, where the answer is to begin
  auto fields() { return std::tie(offset); }
};

// An address that is set aside until the table has a record of that phone and nonce, with that stamp or
// later.
struct Reservation {
  Ipv4 address;
  Mac phone;
  uint16_t nonce = 0;
  Stamp stamp = 0;
  uint32_t borrower = 0;  // the hardware address of a router that has the claim, if there is one
  auto fields() { return std::tie(address, phone, nonce, stamp, borrower); }
  bool operator==(const Reservation&) const = default;
};

// From a steward that has run short, to the borrower of a loan that is still open. A GiveBack may have been
// lost, or either router may have restarted.
struct Recall {
  static constexpr Topic kTopic = Topic::recall;
  Reservation loan;
  auto fields() { return loan.fields(); }
};

// The answer, if that loan has not been used and never will be.
struct Unused {
  static constexpr Topic kTopic = Topic::unused;
  Reservation loan;
  auto fields() { return loan.fields(); }
};

// A lease that has run out, unless a router that is unheard has renewed it.
struct Lapse {
  Ipv4 address;
  Mac phone;
  Duration rest{};        // that the address has left
  bool recalled = false;  // the lease was read from a disk
  auto fields() { return std::tie(address, phone, rest, recalled); }
};

// From a router that has started, to a steward that may have forgotten these leases.
struct Lapsed {
  static constexpr Topic kTopic = Topic::lapsed;
  std::vector<Lapse> lapses;
  auto fields() { return std::tie(lapses); }
};

// The sender has left the newcomer's arc to it, apart from these addresses.
struct Welcome {
  static constexpr Topic kTopic = Topic::welcome;
  uint32_t offset = 0;
  std::optional<uint32_t> next;  // the offset of another page
  uint32_t successor = 0;        // the router that ends the arc, which an empty disk has forgotten
  std::vector<Reservation> reserved;
  std::optional<uint32_t> former_owner;  // out of reach, and had the arc if the newcomer has never run before
  std::vector<Lapse> lapses;
  auto fields() { return std::tie(offset, next, successor, reserved, former_owner, lapses); }
};

// From a steward to every router: for how long has no other phone had a claim on the address?
struct AskQuiet {
  static constexpr Topic kTopic = Topic::ask_quiet;
  uint32_t number = 0;
  Ipv4 address;
  Mac phone;
  bool resting = false;  // such a claim has run out at the steward
  auto fields() { return std::tie(number, address, phone, resting); }
};

// The sender will renew no lease of that address that has run out, unless the steward agrees.
struct Quiet {
  static constexpr Topic kTopic = Topic::quiet;
  uint32_t number = 0;
  Duration lasted{};
  auto fields() { return std::tie(number, lasted); }
};

using Message =
    std::variant<Borrow, Loan, GiveBack, Introduce, Welcome, Recall, Unused, AskQuiet, Quiet, Lapsed>;

}  // namespace tidemesh::ownership
