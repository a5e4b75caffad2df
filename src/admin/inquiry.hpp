#pragma once

#include "core/messages.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::admin {

// Asks one router what it knows of an address, where the flood may be late or does not say.
class Inquiry {
 public:
  static constexpr Duration kLimit = 5s;
  static constexpr size_t kMaxOpen = 128;

  struct Facts {
    std::vector<Mac> phones;     // with a running lease or a loan, in order
    std::optional<Mac> station;  // that gets its packets at that router
    auto fields() { return std::tie(phones, station); }
  };
  struct Ask {
    static constexpr Topic kTopic = Topic::ask_address;
    uint32_t ticket = 0;
    Ipv4 address;
    auto fields() { return std::tie(ticket, address); }
  };
  struct Tell {
    static constexpr Topic kTopic = Topic::tell_address;
    uint32_t ticket = 0;
    Facts facts;
    auto fields() { return std::tie(ticket, facts); }
  };
  using Message = std::variant<Ask, Tell>;

  struct Result {
    bool finished = false;
    std::optional<Facts> facts;  // none if no answer was good enough
  };
  // Called at each attempt, since that can change.
  using Whom = std::function<std::optional<RouterId>()>;
  using Good = std::function<bool(const Facts&)>;

  Inquiry(Context& context, mesh::Mesh& mesh, std::function<Facts(Ipv4)> facts)
      : context_(context), mesh_(mesh), facts_(std::move(facts)) {}

  // Asks until an answer is good, or for kLimit. It is finished at once if too many are open.
  std::shared_ptr<const Result> start(Ipv4 address, Whom whom, Good good);

  void on_message(RouterId from, const Ask& ask);
  void on_message(RouterId from, const Tell& tell);

 private:
  struct Open {
    std::shared_ptr<Result> result;
    Ipv4 address;
    Whom whom;
    Good good;
    Time limit;
    Duration wait = 100ms;
    Timer timer;
  };

  void attempt(uint32_t ticket);
  void finish(uint32_t ticket, std::optional<Facts> facts);

  Context& context_;
  mesh::Mesh& mesh_;
  const std::function<Facts(Ipv4)> facts_;
  std::map<uint32_t, Open> open_;
  uint32_t next_ticket_ = 0;
};

}  // namespace tidemesh::admin
