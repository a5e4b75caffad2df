#include "exits/ledger.hpp"

#include <utility>

#include "exits/flow_lists.hpp"

namespace tidemesh::exits {
namespace {

constexpr Duration kBetweenSweeps = 5s;
// A call is safe only once the other borders know of it.
constexpr Duration kBetweenSweepsForCalls = 500ms;
// Each set costs a system call, and a lone border has one for every phone in the district.
constexpr size_t kSetsAtOnce = 100;
constexpr Duration kBetweenSteps = 100ms;
constexpr size_t kAnswerHeader = 12;
constexpr size_t kPhoneHeader = 5;

// One phone's must fit a message. TCP's hints go first, since a question about their ends finds them too.
void cut_to_fit(std::vector<ToldFlow>& flows, std::vector<Call>& calls) {
  std::stable_partition(flows.begin(), flows.end(),
                        [](const Flow& flow) { return !flow.tcp() || flow.overflow(); });
  std::ranges::stable_sort(calls, {}, &Call::age);
  while (kAnswerHeader + kPhoneHeader + flows.size() * ToldFlow::kBytes + calls.size() * Call::kBytes >
         mesh::kMaxPayload) {
    const bool has_hint = !flows.empty() && flows.back().tcp() && !flows.back().overflow();
    has_hint || calls.empty() ? flows.pop_back() : calls.pop_back();
  }
}

}  // namespace

std::vector<ToldFlow> let_out_for(Forwarding& forwarding, Ipv4 address) {
  std::vector<ToldFlow> flows;
  for (const Flow& flow : forwarding.flows(FlowSide::let_out, address)) {
    // Any other has only strayed here.
    if (flow.state == Flow::State::open) flows.push_back(told(flow));
  }
  return flows;
}

Tracked tracked_for(Forwarding& forwarding, const AskTracking& question) {
  Tracked answer{question.round};
  for (const TcpConnection& connection : question.connections) {
    if (answer.connections.size() == AskTracking::kMost) break;
    if (const auto tracking = forwarding.tracking(connection))
      answer.connections.push_back({connection, *tracking});
  }
  return answer;
}

Ledger::Ledger(Context& context, mesh::Mesh& mesh, const mesh::Borders& borders, Mirror::IsCutOff is_cut_off)
    : context_(context), mesh_(mesh), mirror_(context, mesh, borders, std::move(is_cut_off)) {
  context_.after(sweeping_, kBetweenSweeps, [this] { sweep(); });
}

bool Ledger::knows_of(Ipv4 address) const {
  return !mirror_.calls_of(address).empty() ||
         !context_.host.forwarding().flows(FlowSide::let_out, address).empty();
}

LetOut Ledger::answer_for(uint32_t round, std::span<const Ipv4> addresses) const {
  LetOut answer{.round = round, .tracks = true};
  Writer measure;
  const auto fits = [&](size_t calls) {
    return kAnswerHeader + measure.bytes().size() + (answer.calls.size() + calls) * Call::kBytes <=
           mesh::kMaxPayload;
  };
  for (const Ipv4 address : addresses) {
    LetOut::Phone phone{address, let_out_for(context_.host.forwarding(), address)};
    std::vector<Call> calls = mirror_.calls_of(address);
    std::erase_if(calls, [&](const Call& call) {
      return call.exit == context_.id.hardware() && find(phone.flows, call.fingerprint) != nullptr;
    });
    if (answer.phones.empty()) cut_to_fit(phone.flows, calls);
    wire::put(measure, phone);
    if (!answer.phones.empty() && !fits(calls.size())) break;
    answer.phones.push_back(std::move(phone));
    std::ranges::copy(calls, std::back_inserter(answer.calls));
  }
  return answer;
}

void Ledger::on_message(RouterId from, const AskBorder& question) {
  for (std::span rest(question.addresses); !rest.empty();) {
    const LetOut answer = answer_for(question.round, rest);
    mesh_.send_routed(from, encode(answer));
    rest = rest.subspan(answer.phones.size());
  }
}

void Ledger::on_message(RouterId from, const AskTracking& question) {
  mesh_.send_routed(from, encode(tracked_for(context_.host.forwarding(), question)));
}

void Ledger::sweep() {
  Forwarding& forwarding = context_.host.forwarding();
  if (unswept_.empty()) unswept_ = forwarding.phones_with_flows(FlowSide::let_out);
  for (size_t swept = 0; swept < kSetsAtOnce && !unswept_.empty(); ++swept, unswept_.pop_back()) {
    const std::vector<Flow> all = forwarding.flows(FlowSide::let_out, unswept_.back());
    mirror_.look_at(unswept_.back(), all);
    const size_t flows = all.size();
    if (flows == 0) forwarding.forget_flows(FlowSide::let_out, unswept_.back());
    // Routers have flows of their own.
    if (flows > 0 && context_.settings.pool.leasable(unswept_.back()))
      counted_ = {counted_.phones + 1, counted_.flows + flows};
  }
  if (unswept_.empty()) carried_ = std::exchange(counted_, {});
  mirror_.pass_on();
  const Duration pause = mirror_.is_needed() ? kBetweenSweepsForCalls : kBetweenSweeps;
  context_.after(sweeping_, unswept_.empty() ? pause : kBetweenSteps, [this] { sweep(); });
}

}  // namespace tidemesh::exits
