#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "base/time.hpp"

// What every router keeps for the whole district. docs/records.md has the rules.
namespace tidemesh::records {

// A kind that is not listed is kept and passed on like the others. Catch-up sends the lower kinds first.
enum class Kind : uint8_t {
  settings,
  switch_terms,
  switch_order,
  ban,
  border,
  member,
  sealed_key,
  key_change,
  pardon,
  exposed_key,  // only in the files of earlier releases
  admission = 128,
  overruled,  // an order of admission that lost to another router's, for the day when that one is revoked
  put_aside   // see OwnOrders; no other router gets it
};

struct Name {
  Kind kind{};
  uint64_t subject = 0;
  uint32_t number = 0;
  auto operator<=>(const Name&) const = default;
};

// A reading of the district's clock.
using Second = uint32_t;
// Far beyond any true reading of a clock, and so far from wrapping that no end or version can.
inline constexpr Duration kLastReading = Seconds(0xf000'0000);

// Anything longer takes several numbers of one subject.
inline constexpr size_t kLongestValue = 144;
inline constexpr size_t kLongestSignature = 64;

struct Record {
  Name name;
  uint32_t version = 0;
  Second ends = 0;  // when every router forgets it, or 0 if it lasts
  // Makes this a span: its subject's numbers from this one to its own are void for good.
  std::optional<uint32_t> void_from;
  std::string value;
  std::string signature;  // the operator's
  bool dated = false;     // this daemon has known its true age; not a part of the record for any other

  bool expires() const { return ends != 0; }
  // It is kept only so that an old disk cannot bring back what it replaced.
  bool withdrawn() const { return !expires() && value.empty(); }
  bool is_admission() const { return name.kind == Kind::admission && expires(); }
  bool is_admission_order() const { return is_admission() || (name.kind == Kind::overruled && expires()); }
  bool is_private() const { return name.kind == Kind::put_aside; }
  bool well_formed() const {
    return value.size() <= kLongestValue && signature.size() <= kLongestSignature &&
           (!void_from || (*void_from <= name.number && withdrawn()));
  }
  Name first_name() const { return {name.kind, name.subject, void_from.value_or(name.number)}; }
  // Of two with one name, the higher is kept.
  auto rank() const { return std::tie(version, ends, value, signature); }
  bool operator==(const Record&) const = default;
};

}  // namespace tidemesh::records
