#pragma once

#include <bitset>

#include "admin/channels.hpp"
#include "records/record_set.hpp"

namespace tidemesh::admin {

// The way of a record that some router is waiting for.
struct Rush {
  RouterId to;
  uint8_t hops_left = UINT8_MAX;
  auto fields() { return std::tie(to, hops_left); }
};

// Keeps this router's records equal to its neighbours'. Changes are passed on by name. A neighbour that may
// have missed some is given a digest, and pulls the slots in which it differs. If those hold much, it is
// offered them in parts, and says what it has of those that differ. With no records it sends nothing.
class Replicator final : records::RecordSet::Watcher {
 public:
  // Changes of expiring records share a parcel, at most this often.
  static constexpr Duration kNewsEvery = 1s;
  // A neighbour that is owed more changes than this must pull them.
  static constexpr size_t kMostOwed = 1024;
  // After this long, a neighbour is asked again for records that this router turned away.
  static constexpr Duration kAskAgainAfter = 5min;

  struct Digest {
    static constexpr Topic kTopic = Topic::record_digest;
    Duration clock{};
    uint32_t sum = 0;
    bool wants_yours = false;
    records::Stamp stamp;
    auto fields() { return std::tie(clock, sum, wants_yours, stamp); }
  };
  // The sums of some slots. The one with the last slot asks for the records of all that differ.
  struct Pull {
    static constexpr Topic kTopic = Topic::record_pull;
    Duration clock{};
    uint16_t first_slot = 0;
    std::vector<uint32_t> sums;
    records::Stamp stamp;
    auto fields() { return std::tie(clock, first_slot, sums, stamp); }
  };
  struct Records {
    static constexpr Topic kTopic = Topic::records;
    enum class Cause : uint8_t { news, pulled, last_pulled };
    Duration clock{};
    Bytes packed;
    Cause cause = Cause::news;
    std::optional<Rush> rush;
    records::Stamp stamp;
    // Only in one with no records, which goes ahead of whatever may make the neighbour's clock jump.
    std::vector<records::OtherEra> eras;
    auto fields() { return std::tie(clock, packed, cause, rush, stamp, eras); }
  };
  // A name, on the wire.
  struct Place {
    records::Kind kind{};
    RouterId subject;
    uint32_t number = 0;

    static Place of(const records::Name& name) { return {name.kind, {name.subject}, name.number}; }
    records::Name name() const { return {kind, subject.value, number}; }
    auto fields() { return std::tie(kind, subject, number); }
  };
  // The pulled slots' records up to that one, since the part before.
  struct Part {
    Place last;
    uint32_t sum = 0;
    auto fields() { return std::tie(last, sum); }
  };
  struct Offer {
    static constexpr Topic kTopic = Topic::record_offer;
    uint32_t number = 0;
    std::string slots;  // a bit for each
    Place first;
    std::vector<Part> parts;
    auto fields() { return std::tie(number, slots, first, parts); }
  };
  // Asks for a part, but for the records whose sums it lists. One that is past the last part ends the answer.
  struct Choice {
    static constexpr Topic kTopic = Topic::record_choice;
    uint32_t number = 0;
    uint32_t part = 0;
    Bytes held;
    auto fields() { return std::tie(number, part, held); }
  };
  struct Wanted {
    static constexpr Topic kTopic = Topic::record_wanted;
    Place place;
    auto fields() { return std::tie(place); }
  };
  using Message = std::variant<Digest, Pull, Records, Offer, Choice, Wanted>;

  Replicator(Context& context, const mesh::Mesh& mesh, Channels& channels, records::RecordSet& records)
      : Watcher(records),
        context_(context),
        mesh_(mesh),
        channels_(channels),
        records_(records),
        signer_(context.settings.operator_key) {}

  // Sends a record along the route to a router that is waiting for it, ahead of the other news.
  void rush(const records::Name& name, Rush way);
  // The news that is being gathered goes at the next poll.
  void hurry() { news_due_ = context_.now; }
  // A neighbour may have records that this router lacks.
  bool catching_up() const;
  // For a router that has just started, in a district with an operator's key: no neighbour has yet given it
  // the operator's orders, and one still may.
  bool awaits_orders() const;
  // For a record that cannot wait for the rest of the catch-up.
  void ask_for(const records::Name& name);
  // It needs no timer, since a router is polled for each Hello.
  void poll();

  void on_neighbour_up(NeighbourId neighbour);
  void on_neighbour_down(NeighbourId neighbour) { peers_.erase(neighbour); }
  void on_idle(NeighbourId neighbour) { serve(neighbour, peers_.at(neighbour)); }
  void on_message(NeighbourId from, const Digest& digest);
  void on_message(NeighbourId from, const Pull& pull);
  void on_message(NeighbourId from, const Records& message);
  void on_message(NeighbourId from, const Offer& offer);
  void on_message(NeighbourId from, const Choice& choice);
  void on_message(NeighbourId from, const Wanted& wanted);

 private:
  struct Stretch {
    records::Name first;
    records::Name last;
    std::optional<std::vector<uint32_t>> held;  // once it is chosen
  };
  struct Peer {
    // What it is to get.
    std::vector<records::Name> owed;
    bool owed_now = false;
    bool owed_digest = false;
    bool owed_clock = false;
    std::bitset<records::RecordSet::kSlots> pulled_slots;
    std::optional<records::Name>
        pulled_from;             // while its pull is being answered, where the next offer begins
    std::vector<Stretch> parts;  // of the last offer; once it has chosen, those that it is still to get
    std::optional<uint32_t> open_offer;
    // What this router is to get.
    bool gave_digest = false;
    std::optional<uint32_t> unlike_sum;  // its digest, until this router pulls
    std::optional<uint32_t> pulled_sum;  // and from then on
    std::optional<Time> pull_heard;      // when this router's pull last made progress
    size_t learnt = 0;                   // from that pull
    std::vector<Buffer> owed_choices;
    Timer ask_again;

    bool asked_for(const records::Record& record) const {
      return !record.is_private() && pulled_slots[records::RecordSet::slot_of(record)];
    }
    bool may_have_more() const { return unlike_sum || pull_heard; }
    bool busy() const {
      return !owed.empty() || owed_digest || owed_clock || pulled_from || !parts.empty() || may_have_more();
    }
  };

  void on_record(const records::Record& record) override;
  void ask(NeighbourId neighbour, const records::Name& name);
  void owe(Peer& peer, const records::Name& name);
  Duration clock() const;
  void hear_clocks(NeighbourId from, Duration reading, const records::Stamp& stamp,
                   std::span<const records::OtherEra> eras = {});
  void send_owed_clocks(NeighbourId to);
  void send(NeighbourId to, Buffer message);
  void send_digest(NeighbourId to, bool wants_yours);
  void send_records(NeighbourId to, Bytes packed, Records::Cause cause, std::optional<Rush> way = {});
  void compare_again(NeighbourId neighbour);
  bool pulling() const;
  void serve(NeighbourId neighbour, Peer& peer);
  void pull(NeighbourId neighbour, Peer& peer);
  void send_owed(NeighbourId neighbour, Peer& peer);
  void offer(NeighbourId neighbour, Peer& peer, const records::Name& from);
  void send_parts(NeighbourId neighbour, Peer& peer);

  Context& context_;
  const mesh::Mesh& mesh_;
  Channels& channels_;
  records::RecordSet& records_;
  std::optional<PublicKey> signer_;  // whose records were accepted at the last poll
  bool unsigned_orders_ = context_.settings.unsigned_orders;
  uint64_t givers_revision_ = 0;
  uint32_t offers_ = 0;
  std::map<NeighbourId, Peer> peers_;
  Peer* source_ = nullptr;                  // of the records that are being merged
  const records::Record* heard_ = nullptr;  // the one in hand
  bool source_was_pulled_ = false;
  bool has_pulled_orders_ = false;
  std::vector<records::Name> wanted_;  // until the catch-up is over
  Time news_due_ = Time::min();
  bool busy_ = false;  // some peer may be
};

}  // namespace tidemesh::admin
