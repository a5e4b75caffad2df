#include "daemon/operator_commands.hpp"

#include <filesystem>

#include "base/chore.hpp"
#include "commands/confirmation.hpp"
#include "commands/signed_orders.hpp"
#include "daemon/http.hpp"
#include "daemon/set_answers.hpp"
#include "linux/io/state_files.hpp"
#include "upgrade/slots.hpp"
#include "upgrade/switch_order.hpp"

namespace tidemesh::shell {
namespace {

// With its links, a router takes several lines.
constexpr size_t kPageRouters = 16;
// A neighbour could pretend for ever to have more records.
constexpr Duration kLongestCatchUp = 8s;
constexpr std::string_view kShowQuery = "show ";
constexpr const char* kHistory = "/history";
constexpr const char* kPortHistory = "/ports";
constexpr const char* kCompletedSwitch = "/completed";

Mac mac_in(const Json& request) {
  const std::string what = request.value("what", "");
  const std::optional<Mac> phone = parse_mac(what);
  if (!phone) throw std::invalid_argument(fmt::format(R"("{}" is not a MAC address)", what));
  return *phone;
}

std::string too_many_borders() {
  return fmt::format(
      "the district already has {} borders, which is the most, so this uplink is not used until one leaves",
      mesh::kMaxBorders);
}

}  // namespace

OperatorCommands::OperatorCommands(const Config& config, const Hold& hold, Router& router,
                                   os::EventLoop& loop, os::Disk& disk,
                                   std::function<void(Mac, bool)> enforce_ban)
    : config_(config),
      hold_(hold, os::now()),
      router_(router),
      disk_(disk),
      id_(router.status().id),
      roster_(disk, config.state_dir, std::as_const(router).admin()),
      past_neighbours_(disk, os::kNeighboursFile.in(config.state_dir), admin().acquaintances),
      bookkeeper_(disk, config.state_dir, admin().context(), config.interfaces.access),
      record_files_(disk, config.state_dir, admin().records),
      bans_(admin().records, std::move(enforce_ban)),
      admissions_(router, record_files_, config.garden.page,
                  [this](const std::string& what) { return address_in(what); }) {
  admin::Admin::Installation& installation = admin().installation;
  installation.version = TIDEMESH_VERSION;
  installation.has_uplink = !config.interfaces.uplink.empty();
  installation.has_portal = [this] { return !config_.garden.page.empty(); };
  installation.staged = [this] { return hold_.look(os::now()).staged; };
  installation.disk_failing = [this] {
    return !disk_.problem(os::now()).empty() || (history_ && !history_->error().empty());
  };
  installation.on_met = [](const admin::Acquaintances::Entry& met) {
    os::log("neighbour {} is {}", to_string(met.id), met.name);
  };
  admin().survey.inquiries.answer = std::bind_front(&OperatorCommands::answer_to, this);
  admin().second_copy.save = [this](bool lasting) {
    return lasting ? record_files_.save_lasting() : record_files_.save_expiring();
  };
  admin().membership.on_unspread = report_unspread;
  if (const std::vector<std::string> spent = spent_labels(config.state_dir); !spent.empty()) {
    completed_switch_ = os::read_text_if_there(config.state_dir + kCompletedSwitch);
    admin().switchover.recall(spent.back(), completed_switch_);
  }
  if (config.history > std::chrono::days(0)) {
    const auto may_erase = [slots = Slots(config.state_dir)] { return !slots.provisional(); };
    history_.emplace(
        loop, config.state_dir + kHistory, *config.history, config.settings.pool, router,
        [this] {
          return Reach{std::as_const(router_).admin().survey.routed().size(), roster_.known().size()};
        },
        may_erase);
    if (config.border.port_blocks) {
      ports_.emplace(loop, config.state_dir + kPortHistory, *config.history, config.settings.pool, may_erase);
      port_answers_.emplace(loop, *ports_, *history_);
    }
  }
}

void OperatorCommands::on_event(const Event& event) {
  admissions_.on_event(event);
  if (history_) history_->on_event(event);
}

Time OperatorCommands::poll() {
  const admin::Admin& state = std::as_const(router_).admin();
  const HoldWatch::State hold = hold_.poll(os::now());
  if (hold.staged != state.switchover.staged()) admin().switchover.set_staged(hold.staged);
  if (completed_switch_ != state.switchover.completed()) {
    completed_switch_ = state.switchover.completed();
    const std::string path = config_.state_dir + kCompletedSwitch;
    disk_.add(path, [path, label = completed_switch_] { os::try_to_save(path, os::bytes_of(label)); });
  }
  // A disk that is mounted late may bring one.
  if (config_.history == std::chrono::days(0) &&
      take_chore(os::now(), remove_history_at_, os::WatchedFile::kLookEvery)) {
    disk_.add(config_.state_dir + kHistory, [folder = config_.state_dir, slots = Slots(config_.state_dir)] {
      if (slots.provisional()) return;
      for (const char* each : {kHistory, kPortHistory}) HistoryFiles(folder + each, {}).remove_all();
    });
  }
  roster_.poll(os::now());
  past_neighbours_.poll(os::now());
  bookkeeper_.poll(os::now());
  if (std::exchange(turned_away_, state.border.turned_away()) != state.border.turned_away())
    os::log_line(turned_away_ ? too_many_borders() : "this border is no longer turned away");
  admissions_.poll();
  record_files_.poll();
  bans_.poll();
  return history_ ? std::min(history_->poll(os::now()), ports_ ? ports_->poll(os::now()) : kNever) : kNever;
}

Reply OperatorCommands::once_saved(Answer answer) {
  return confirmation(disk_, std::move(answer), record_files_.save_lasting(),
                      admin().second_copy.of_lasting());
}

void OperatorCommands::add_to_status(Json& status) {
  const admin::Admin& state = std::as_const(router_).admin();
  const std::optional<Prefix>& management = config_.settings.management;
  constexpr std::array kWaysOut{"none", "doubtful", "working"};
  status["name"] = config_.settings.name;
  status["address"] = management ? Json(admin::management_address(*management, id_.hardware())) : Json();
  const auto word_of = [&](Upstream way) { return kWaysOut.at(static_cast<size_t>(way)); };
  const Upstreams ways = state.border.ways_out();
  status["way_out"] = word_of(state.border.way_out());
  status["way_out_ipv4"] = word_of(ways.v4);
  status["way_out_ipv6"] = config_.settings.pool.ipv6 ? Json(word_of(ways.v6)) : Json();
  status["uplink_state"] = state.installation.has_uplink ? uplink_word(state.border.role()) : Json();
  status["carries"] = load_line(state.load());
  const auto exit_of = [&](bool v4) -> Json {
    const std::optional<ExitId> best = state.borders.best(v4);
    if (!best || (!v4 && !config_.settings.pool.ipv6)) return nullptr;
    return {{"id", short_id(*best)}, {"name", name_of(RouterId::first_of(*best))}};
  };
  status["exit_ipv4"] = exit_of(true);
  status["exit_ipv6"] = exit_of(false);
  status["known_borders"] = state.borders.all().size();
  status["working_borders"] =
      std::ranges::count_if(state.borders.all(), [](const mesh::Borders::Entry& entry) {
        return entry.anchor && entry.upstream.best() == Upstream::working;
      });
  for (const NeighbourView& each : std::as_const(router_).neighbours()) {
    if (each.note != NeighbourView::kDropsWrapped) continue;
    status["faults"].push_back(fmt::format("the link from {} on {} {}, which phones' packets have",
                                           to_string(each.at.address),
                                           config_.interfaces.mesh.at(each.at.interface), each.note));
  }
  if (state.border.turned_away()) status["faults"].push_back(too_many_borders());
  for (const std::string& fault :
       membership_faults(state.records, state.installation.public_key(), state.installation.has_uplink))
    status["faults"].push_back(fault);
  const HoldWatch::State hold = hold_.look(os::now());
  status["held"] = hold.held;
  status["switch_on_trial"] = hold.on_trial;
  status["staged"] = hold.staged.label.empty() ? Json() : Json(hold.staged.label);
  status["state_dir"] = std::filesystem::absolute(config_.state_dir);
  status["settings_checksum"] = config_.checksum;
  const Totals served = bookkeeper_.reading();
  status["served"] = {
      {"visitors", served.visitors}, {"bytes_down", served.bytes_down}, {"bytes_up", served.bytes_up}};
  status["bans"] = bans_.all().size();
  status["admissions"] = state.records.count(records::RecordSet::admissions);
  status["known_routers"] = roster_.known().size();
  status["history_days"] = config_.history ? Json(config_.history->count()) : Json();
  status["history_error"] = history_ ? Json(history_->error()) : Json();
}

Json OperatorCommands::name_of(RouterId id) {
  return id.hardware() == id_.hardware() ? Json(config_.settings.name) : roster_.name_of(id.hardware());
}

std::optional<Reply> OperatorCommands::on_request(const std::string& command, const Json& request) {
  // Its neighbours would take a new key from its Hellos, but could not fetch the rest of the district's
  // copies.
  if (request.contains("signer") && command != "signed" &&
      is_revoked(admin().records, admin().installation.public_key()))
    throw std::invalid_argument("this router has been revoked, so give the order to another");
  if (command == "routers") return surveyed(false, [this] { return routers(); });
  if (command == "topology") return surveyed(true, [this] { return topology(); });
  if (command == "report") return report(request);
  if (command == "top") return inquire("top", admin::Inquiries::Of::all, top_lines);
  if (command == "show") return show(request.value("what", ""));
  if (command == "trace") return trace(request.value("what", ""));
  if (command == "history") return history(request);
  if (command == "forget")
    return confirmation(disk_, once(std::string(kEnd)),
                        roster_.forget(request.value("what", ""), config_.settings.name),
                        [] { return true; });
  if (command == "switch") return switch_all(request);
  if (command == "bans") return Reply{list_bans()};
  if (command == "ban") return ban(request);
  if (command == "unban")
    return give_order(request, {}, [&] { bans_.lift(mac_in(request), signers_clock(request)); });
  if (command == "set") return set(request);
  if (command == "records") return records_once_caught_up(request);
  if (command == "signed") return take_signed_order(request);
  return admissions_.on_request(command, request);
}

Reply OperatorCommands::give_order(const Json& request, Json answer, const std::function<void()>& give) {
  if (wants_drafts(request, config_.settings)) {
    answer["drafts"] = drafts_of(admin().records, give);
    return {one_object(answer)};
  }
  give();
  return once_saved(answer.empty() ? once(std::string(kEnd)) : one_object(answer));
}

Reply OperatorCommands::records_once_caught_up(const Json& request) {
  check_signer(request, config_.settings);
  return when(
      [this, latest = os::now() + kLongestCatchUp] {
        return !admin().replicator.catching_up() || os::now() > latest;
      },
      [this] { return list_records(admin().records); });
}

Reply OperatorCommands::take_signed_order(const Json& request) {
  take_signed(admin().records, request);
  bans_.poll();
  if (request.value("more", false)) return {once(std::string(kEnd))};
  return once_saved(once(std::string(kEnd)));
}

// tidemeshctl makes the records, once this has found nothing wrong.
Reply OperatorCommands::set(const Json& request) {
  if (!check_signer(request, config_.settings)) throw std::invalid_argument("the signer is missing");
  const SetOrder order(admin().records, request);
  if (request.contains("signed_ms")) {
    return inquire(order.query(request), admin::Inquiries::Of::all,
                   [order](const Roster::List& routers, const Answers& answers) {
                     return one_object(order.fates(routers, answers));
                   });
  }
  return surveyed(false, [this, order] { return one_object(order.check(config_, *roster_.list())); });
}

Reply OperatorCommands::ban(const Json& request) {
  const Mac phone = mac_in(request);
  return give_order(request, banned(phone) ? Json{{"already", true}} : Json(),
                    [&] { bans_.ban(phone, request.value("note", ""), signers_clock(request)); });
}

Reply OperatorCommands::surveyed(bool links, std::function<Answer()> make) {
  return when([this, links, since = os::now()] { return admin().survey.refresh(since, links); },
              std::move(make));
}

Reply OperatorCommands::inquire(const std::string& query, admin::Inquiries::Of whom,
                                std::function<Answer(const Roster::List&, const Answers&)> make) {
  const auto result = admin().survey.inquiries.ask(query, whom);
  if (!result) return {failure("too many questions to the district are under way; ask again")};
  return when([this, result, links = whom == admin::Inquiries::Of::one_router,
               since = os::now()] { return admin().survey.refresh(since, links) && result->finished; },
              [this, result, make = std::move(make)] { return make(*roster_.list(), result->answers); });
}

Usage OperatorCommands::usage() const {
  Usage usage{0};
  for (const auto& [mac, phone] : airwaves->phones()) {
    usage.kbps.value() += phone.kbps;
    usage.busiest.push_back({phone.kbps, mac});
  }
  if (usage.busiest.empty() && router_.status().phones != 0) return {};
  std::erase_if(usage.busiest, [](const Usage::Phone& phone) { return phone.kbps == 0; });
  std::ranges::sort(usage.busiest, std::greater(), &Usage::Phone::kbps);
  usage.busiest.resize(std::min(usage.busiest.size(), Usage::kMostPhones));
  for (Usage::Phone& phone : usage.busiest) {
    for (const LeaseView& lease : router_.leases(phone.mac)) {
      if (lease.holder) phone.address = lease.address;
    }
  }
  return usage;
}

Buffer OperatorCommands::answer_to(const std::string& query) {
  if (Writer out; query == "top") {
    wire::put(out, usage());
    return out.take();
  }
  if (query.starts_with(PortQuestion::kQuery)) return port_answers_ ? port_answers_->answer(query) : Buffer();
  if (query.starts_with(SetOrder::kQuery)) {
    const std::string text = line_of(std::apply(fate_of_set, SetOrder::read_query(query)));
    return {text.begin(), text.end()};
  }
  if (query.starts_with(Period::kQuery)) return bookkeeper_.answer(query);
  const std::string word = query.starts_with(kShowQuery) ? query.substr(kShowQuery.size()) : "";
  if (word.empty() || (word != config_.settings.name && !is_id(word, id_.hardware()))) return {};
  Json own = whole_status();
  own.erase("counters");
  own["settings"] = settings_in_force(config_);
  const std::string text = line_of(own);
  return {text.begin(), text.end()};
}

Reply OperatorCommands::show(const std::string& word) {
  if (word.empty() || word.size() > kLongestName)
    throw std::invalid_argument(fmt::format("a router's name has from 1 to {} bytes", kLongestName));
  return inquire(std::string(kShowQuery) + word, admin::Inquiries::Of::one_router,
                 std::bind_front(show_lines, word, config_.settings.management));
}

Reply OperatorCommands::targets(const Prefix& management, uint16_t port) {
  return surveyed(false, [=, this] {
    return http_answer("application/json", line_of(targets_of(*roster_.list(), management, port)));
  });
}

Reply OperatorCommands::report(const Json& request) {
  const WallTime now = wall_now();
  const Period period = Period::of(request, std::chrono::floor<std::chrono::days>(now));
  return inquire(period.query(), admin::Inquiries::Of::all, std::bind_front(report_lines, period, now));
}

Reply OperatorCommands::with_names(const Reply& reply) {
  if (reply.endless || roster_.names_all_in_reach(id_.hardware())) return reply;
  return Reply::later([this, reply, since = os::now()]() -> Answer {
    if (!admin().survey.refresh(since, false)) return nullptr;
    return reply.answer ? reply.answer : reply.awaited();
  });
}

Answer OperatorCommands::routers() {
  const std::shared_ptr<const Roster::List> list = roster_.list();
  return paged(
      list->entries.size(),
      [this, list](size_t index) {
        return line_of(router_line(list->entries[index], *list, config_.settings.management));
      },
      4 * kPageRouters);
}

Answer OperatorCommands::topology() {
  const std::shared_ptr<const Roster::List> list = roster_.list();
  const Json graph{
      {"type", "NetworkGraph"},
      {"protocol", "tidemesh"},
      {"version", TIDEMESH_VERSION},
      {"metric", "ETX"},
      {"router_id", short_id(id_.hardware())},
      {"label", fmt::format("tidemesh, seen from {} at {}", config_.settings.name, to_text(list->asked))}};
  const auto text_of = [this, list, graph](size_t index) {
    std::string text = index == 0 ? line_of({{"graph", graph}}) : "";
    for (const Json& line : topology_lines(list->entries[index], *list, config_.settings.management))
      text += line_of(line);
    return text;
  };
  return paged(list->entries.size(), text_of, kPageRouters);
}

std::optional<Ipv4> OperatorCommands::address_in(const std::string& what) const {
  const Pool& pool = config_.settings.pool;
  std::optional<Ipv4> address = parse_ipv4(what);
  if (!address) {
    const std::optional<Ipv6> ipv6 = parse_ipv6(what);
    if (!ipv6) throw std::invalid_argument(fmt::format(R"("{}" is not an IP or MAC address)", what));
    // A portal that listens on [::] sees an IPv4 address in the mapped form of RFC 4291 §2.5.5.2.
    if (Reader in(ipv6->bytes); in.u64() == 0 && in.u32() == 0xffff) {
      address = Ipv4{in.u32()};
    } else if (pool.ipv6) {
      address = pool.address_of(*ipv6);
    }
  }
  return address && pool.leasable(*address) ? address : std::nullopt;
}

std::vector<LeaseView> OperatorCommands::find(const std::string& what) const {
  if (const std::optional<Mac> phone = parse_mac(what)) return router_.leases(*phone);
  const std::optional<Ipv4> address = address_in(what);
  return address ? router_.leases(*address, 1) : std::vector<LeaseView>();
}

Reply OperatorCommands::trace(const std::string& what) {
  const std::vector<LeaseView> leases = find(what);
  // A phone that got a second lease in a split renews only the one that it uses.
  const auto lease = std::ranges::max_element(
      leases, {}, [](const LeaseView& each) { return std::pair(each.holder, each.renewed); });
  if (lease == leases.end() || !lease->holder) return {once(std::string(kEnd))};
  const std::shared_ptr<const admin::Trace> running = admin().tracer.start(lease->address, !parse_ipv6(what));
  return when([running] { return running->finished; },
              [this, running, phone = lease->phone] {
                const std::vector<Json> lines = lines_of(*running, phone).all();
                return paged(lines.size(), [lines](size_t index) { return line_of(lines[index]); });
              });
}

Reply OperatorCommands::with_exits(const std::vector<LeaseView>& leases,
                                   std::function<Answer(std::vector<Json>)> answer) {
  std::vector<std::shared_ptr<const admin::Trace>> glances(leases.size());
  for (size_t i = 0; i < leases.size(); ++i) {
    if (leases[i].holder) glances[i] = admin().tracer.glance(leases[i].address);
  }
  const auto finished = [](const auto& glance) { return !glance || glance->finished; };
  return when([=] { return std::ranges::all_of(glances, finished); },
              [this, leases, glances, answer = std::move(answer)] {
                std::vector<Json> lines;
                const admin::Trace none;
                for (size_t i = 0; i < leases.size(); ++i) {
                  const admin::Trace& trace = glances[i] ? *glances[i] : none;
                  const TraceLines glance = lines_of(trace, leases[i].phone);
                  lines.emplace_back(trace.updated(leases[i]));
                  lines[i].update({{"exits", glance.exits()}, {"radio", glance.radio()}});
                }
                return answer(std::move(lines));
              });
}

TraceLines OperatorCommands::lines_of(const admin::Trace& trace, Mac phone) {
  return {trace, phone, banned(phone),
          [this](uint32_t hardware) { return name_of(RouterId::first_of(hardware)); }};
}

Answer OperatorCommands::list_bans() const {
  const std::vector<std::pair<Mac, std::string>> bans(bans_.all().begin(), bans_.all().end());
  return paged(bans.size(), [bans](size_t index) {
    return line_of({{"phone", bans[index].first}, {"note", bans[index].second}});
  });
}

Reply OperatorCommands::history(const Json& request) {
  if (const std::optional<PortQuestion> question = PortQuestion::of(request))
    return inquire(question->query(), admin::Inquiries::Of::one_router,
                   std::bind_front(port_lines, *question));
  if (!history_)
    throw std::invalid_argument("this router keeps no history; set history_days on one that should");
  const std::string what = request.value("what", "");
  if (const std::optional<Mac> phone = parse_mac(what)) return ask_history(*history_, *phone, request);
  const std::optional<Ipv4> address = address_in(what);
  if (!address) throw std::invalid_argument(fmt::format(R"("{}" is not a phone's IP address)", what));
  return ask_history(*history_, *address, request);
}

Reply OperatorCommands::switch_all(const Json& request) {
  consult_wall_clock(admin().records);
  return order_switch(request, router_, roster_, [this] {
    poll();
    return [saved = record_files_.save_lasting(), copied = admin().second_copy.of_lasting()] {
      return saved() && copied();
    };
  });
}

}  // namespace tidemesh::shell
