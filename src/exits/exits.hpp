#pragma once

#include <bitset>
#include <utility>

#include "exits/canvass.hpp"
#include "exits/flow_lists.hpp"
#include "exits/herald.hpp"
#include "exits/inquests.hpp"
#include "exits/ledger.hpp"
#include "exits/pages.hpp"
#include "exits/unsure.hpp"
#include "exits/waits.hpp"

namespace tidemesh::exits {

// A phone has associated, or is about to be delivered to.
struct Arrival {
  enum class From : uint8_t {
    nowhere,  // the address is new to it
    here,     // as far as the table knows
    elsewhere,
  };

  Ipv4 address;
  Mac phone;
  From from = From::elsewhere;
  std::optional<RouterId> old_router;
  uint32_t old_version = 0;  // of the location that this router's will replace
  bool after_rival = false;  // that location is another phone's
  bool stranger = false;     // this fragment knows neither its lease nor where it has been
  Time greeted = kNever;     // by the kernel, if it was delivered to already
};

// Keeps the sets of flows of the phones at this router right (docs/exits.md). The kernel adds new flows by
// itself. This fetches those that began elsewhere, hands them on, and ends those whose exit is lost.
class Exits {
 public:
  using Message = std::variant<HandFlows, EndsHeard, WantFlows, Orphans, LetOut, Tracked>;
  using Probe = std::function<void(Mac phone, Ipv4 address)>;

  // The router's own flows come from `outbound`.
  Exits(Context& context, mesh::Mesh& mesh, mesh::Borders& borders, Ipv4 outbound, Probe probe,
        Mirror::IsCutOff is_cut_off = {});

  void on_arrived(const Arrival& arrival);
  // To a probe.
  void on_answered(Ipv4 address) { guests_.at(address).answered = context_.now; }
  // The access point has let the phone go, but it is still delivered to.
  void on_disconnected(Ipv4 address);
  void on_withdrawn(Ipv4 address);
  // That router's location for the same phone has replaced this router's.
  void on_moved(Ipv4 address, RouterId new_router, uint32_t version);
  // Another router has a location for the address of `phone_at`, which may be a rival's.
  void on_located(Ipv4 address, RouterId router, bool same_phone);
  // Any phone's location has gone from one router to another.
  void on_roam(Ipv4 address, Anchor from, Anchor to);
  // This daemon has not run for so long.
  void on_stalled(Duration stall);
  void on_unsure(UnsurePacket packet);
  void on_message(RouterId from, const HandFlows& handed);
  void on_message(RouterId from, const EndsHeard& heard);
  void on_message(RouterId from, const WantFlows& wish);
  void on_message(RouterId from, const Orphans& orphans);
  void on_message(RouterId from, const LetOut& answer);
  void on_message(RouterId from, const Tracked& answer) { inquests_.on_message(from, answer); }

  std::optional<Mac> phone_at(Ipv4 address) const;
  Herald& herald() { return herald_; }
  Ledger& ledger() { return ledger_; }
  bool wraps() const { return outlook_.wraps(); }
  Ledger::Carried carried() const { return ledger_.carried(); }

 private:
  using State = Flow::State;

  // The one router that may take a set for complete, since the phone may have begun flows there.
  struct Heir {
    RouterId router;
    uint32_t version = 0;
  };

  struct Guest {
    Ipv4 address;
    Mac phone;
    Time arrived;
    Time answered = Time::min();
    Time strange_until = Time::min();  // it may have flows by a border that nobody here has heard of
    bool heard = false;  // the kernel took a guess from it soon after, and so would have taken a call's
    Time guessed = Time::min();     // the latest, by the kernel
    Time reappeared = Time::min();  // the latest sign that it is back from a roam
    std::set<uint32_t> broken_off;  // streams that stopped before they had proved to be calls
    Time left = kNever;
    std::optional<RouterId> old_router;
    Time sought;             // when the search for its flows began
    Time orphaned = kNever;  // since when the borders are expected to speak unasked
    uint32_t old_version = 0;
    unsigned reminders = 0;
    Time remind_at;
    bool brought_unplaced = false;  // flows, which may wait for a border that nobody here has heard of
    bool newcomer = false;          // it came with no flows
    bool vouched = false;           // that, or its old router has handed them all over
    bool complete = false;          // that, or the borders have had their say
    bool came_straight = false;     // from its old router, with no time for a visit beyond a split
    // Until then it may have datagram flows that only a border knows of, which has not answered.
    Time doubted_until = Time::min();
    uint16_t asked = 0;         // the Outlook::reach() when the search ended
    uint16_t all_answered = 0;  // and when all in it had answered
    // It may come back with new flows while no daemon runs, so the kernel must take none for new.
    bool seems_away = false;
    std::optional<Heir> heir;
    std::optional<RouterId> latest_router;  // its heir, or the next that a merge has told of
    Timer handing_again;
    std::bitset<UINT8_MAX + 1> receipts;  // from its heir
    Timer repeating_ends;
    Binder handover;
    // From borders, with when each was heard, until it is known that no other has seen them since.
    std::vector<std::pair<Time, ToldFlow>> stale;
    std::vector<Call> copied;      // likewise
    std::vector<uint32_t> strays;  // flows that left by the default route, while the borders are asked
    bool strays_unasked = false;   // no border was in reach
    Waits waits;
    Time checked = Time::min();  // for connections that their borders may have forgotten
    Timer calling_out;
    Time prodded_since;
    std::map<uint32_t, unsigned> prods_owed;  // by connections in its set that their exits may not know
    Timer prodding;
    Timer review;
    Time review_due = kNever;
  };

  void on_borders_changed();
  void on_let_out(ExitId border, const LetOut::Phone& phone, std::span<const Call> calls);
  void note_calls(Guest& guest, std::span<const Call> calls) const;
  void take_copies(Guest& guest, std::vector<Flow>& flows);
  void note_exit(const Flow& flow);
  void allow_for_absence(Guest& guest) const;
  bool may_have_worked_elsewhere(const Guest& guest, const Flow& flow) const;
  void forget_renewed(Guest& guest, const std::vector<Flow>& flows);
  void call_out(Guest& guest);
  void check_translations(Guest& guest, const std::vector<Flow>& flows);
  bool is_lost(const Guest& guest, const Flow& flow) const;
  void introduce(Guest& guest, const Flow& flow);
  void prod_afresh(Guest& guest);
  void prod(Guest& guest);
  void review_soon(Ipv4 address);
  void take_news(Guest& guest, const std::vector<ToldFlow>& news, std::vector<Flow>& flows);
  void take_findings(Guest& guest, std::vector<Flow>& flows);
  void seek_afresh(Guest& guest, std::optional<RouterId> old_router);
  void settle_doubt(Guest& guest);
  void listen_afresh(Guest& guest, Time from);
  void look_for_return(Guest& guest);
  void allow_for_stall(Guest& guest, Time by);
  void give_up(Guest& guest, uint32_t fingerprint);
  void look_at_backlog();
  void sweep();
  void forget(Ipv4 address);
  HandFlows handover_for(const Guest& guest, RouterId to);
  bool has_just_left(const Guest& guest) const;
  void hand(const Guest& guest, RouterId to);
  void await_receipts(Guest& guest);
  void repeat_ends(Guest& guest, unsigned times);
  // Takes the news, and does all that is due.
  void review(Guest& guest, std::vector<ToldFlow> news = {});
  void take_borders_word(Guest& guest, const std::vector<Flow>& known, std::vector<ToldFlow>& news) const;
  // These say when they are next due.
  Time seek_flows(Guest& guest);
  Time allow_for_herald(const Guest& guest);
  Time remind_old_router(Guest& guest, Anchor anchor);
  Time place_unsure(Guest& guest, std::vector<Flow>& flows);
  Time place_strays(Guest& guest, std::vector<Flow>& flows);
  void release_unsure(const Guest& guest, const std::vector<Flow>& known, const std::vector<Flow>& placed);
  void place_disowned(const Guest& guest, std::vector<Flow>& flows) const;
  Time borders_needed_at(const Guest& guest, bool old_router_may_answer) const;
  static bool is_like_a_call(const Guest& guest, uint32_t fingerprint, const Unsure::Record& record);
  bool is_undecided(const Guest& guest, const std::vector<Flow>& flows) const;
  bool all_have_answered(const Guest& guest) const;
  bool has_nobody_to_ask(const Guest& guest) const;
  bool may_have_unknown_flows(const Guest& guest) const;
  // Until then, a stream of datagrams may be a call from beyond a split.
  Time wary_until(const Guest& guest) const;

  Context& context_;
  mesh::Mesh& mesh_;
  Forwarding& forwarding_;
  Probe probe_;
  Outlook outlook_;
  Ledger ledger_;
  Canvass canvass_;
  Inquests inquests_;
  Herald herald_;
  Unsure unsure_;
  std::map<Ipv4, Guest> guests_;  // those that are hosted, and kMaxDeparted more
  size_t departed_ = 0;
  uint32_t sweeps_ = 0;
  Time heard_until_;                   // no earlier guess is still to be read
  Time loss_found_ = Time::min();      // of guesses
  Time heralded_until_ = Time::min();  // a border has more to say unasked
  Time resumed_ = Time::min();
  Time rejoins_by_ = Time::min();    // a long stall takes every link down for a moment
  Time behind_until_ = Time::min();  // a phone that seems to have stayed may have been away
  bool inheritance_swept_ = false;
  Timer starting_;
  Timer sweeping_;
};

}  // namespace tidemesh::exits
