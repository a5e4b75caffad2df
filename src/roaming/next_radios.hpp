#pragma once

#include "core/messages.hpp"
#include "mesh/mesh.hpp"
#include "roaming/radio.hpp"

namespace tidemesh::roaming {

// The access points that this router's phones are likeliest to go to next: those that phones have lately gone
// to, and then those of the nearest routers. A router that has no radio of its own only answers.
class NextRadios {
 public:
  static constexpr size_t kListedRouters = 6;
  static constexpr size_t kRadiosEach = 4;
  static constexpr size_t kKnownRouters = 64;

  struct Told {
    static constexpr Topic kTopic = Topic::radios;
    std::vector<Radio> radios;
    bool wants_answer = false;
    auto fields() { return std::tie(radios, wants_answer); }
  };
  using Message = std::variant<Told>;

  NextRadios(Context& context, mesh::Mesh& mesh) : context_(context), mesh_(mesh) {}

  void set_own(std::vector<Radio> radios);
  void on_phone_left_for(RouterId router);
  void on_routes_changed() { review_within(kSettling); }
  void on_message(RouterId from, const Told& told);

  // The likeliest first.
  const std::vector<Radio>& list() const { return list_; }

 private:
  static constexpr Duration kSettling = 5s;

  struct Known {
    RouterId id;
    std::vector<Radio> radios;
    double share = 0;  // of the latest roams from here
    Time wanted_at;
    Time ask_at;  // never, once it has answered
    unsigned attempts = 0;
  };

  Known& note(RouterId id);
  std::vector<RouterId> candidates() const;
  void review_within(Duration delay);
  void review();

  Context& context_;
  mesh::Mesh& mesh_;
  std::vector<Radio> own_;
  std::map<uint32_t, Known> known_;  // by RouterId::hardware
  std::vector<Radio> list_;
  Time refreshed_;
  Timer review_;
};

}  // namespace tidemesh::roaming
