#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "model/search.hpp"

namespace {

using namespace tidemesh::model;

const std::map<std::string, Safeguard> kSafeguards{{"reservation", Safeguard::reservation},
                                                   {"saved_loan", Safeguard::saved_loan},
                                                   {"unused_only", Safeguard::unused_only},
                                                   {"no_consent", Safeguard::no_consent},
                                                   {"introduction", Safeguard::introduction},
                                                   {"wariness", Safeguard::wariness},
                                                   {"consultation", Safeguard::consultation},
                                                   {"fresh_nonce", Safeguard::fresh_nonce},
                                                   {"generation_zero", Safeguard::generation_zero},
                                                   {"last_look", Safeguard::last_look},
                                                   {"absent_last", Safeguard::absent_last},
                                                   {"given_back", Safeguard::given_back},
                                                   {"dated_answer", Safeguard::dated_answer},
                                                   {"saved_outcome", Safeguard::saved_outcome},
                                                   {"dated_grant", Safeguard::dated_grant},
                                                   {"dated_decline", Safeguard::dated_decline},
                                                   {"long_rest", Safeguard::long_rest},
                                                   {"canvass", Safeguard::canvass},
                                                   {"kept_word", Safeguard::kept_word},
                                                   {"kept_lapse", Safeguard::kept_lapse},
                                                   {"kept_rank", Safeguard::kept_rank},
                                                   {"remembered_end", Safeguard::remembered_end},
                                                   {"brief_word", Safeguard::brief_word},
                                                   {"late_rest", Safeguard::late_rest},
                                                   {"abstention", Safeguard::abstention}};

int run(int count, char** arguments) {
  CLI::App app{"Search every state of the ownership rules within a budget. Exits 1 at a fault."};
  Bounds bounds;
  unsigned threads = 1;
  uint64_t most_states = 5'000'000;
  const auto budget = [&](const char* name, uint8_t& times) {
    app.add_option_function<unsigned>(name, [&times](unsigned value) { times = value; })
        ->check(CLI::Range(0, 9));
  };
  budget("--requests", bounds.budget.requests);
  budget("--stale-requests", bounds.budget.stale_requests);
  budget("--offers", bounds.budget.offers);
  budget("--releases", bounds.budget.releases);
  budget("--late-releases", bounds.budget.late_releases);
  budget("--late-declines", bounds.budget.late_declines);
  budget("--challenges", bounds.budget.challenges);
  budget("--timeouts", bounds.budget.timeouts);
  budget("--recalls", bounds.budget.recalls);
  budget("--rejoins", bounds.budget.rejoins);
  budget("--failed-saves", bounds.budget.failed_saves);
  budget("--crashes", bounds.budget.crashes);
  budget("--lost-disks", bounds.budget.lost_disks);
  budget("--cuts", bounds.budget.cuts);
  budget("--waits", bounds.budget.waits);
  budget("--ages", bounds.budget.ages);
  app.add_flag("--resident", bounds.resident, "One phone starts with a lease");
  app.add_flag("--full", bounds.full, "So does a second, and no address is free")->needs("--resident");
  app.add_flag("--late", bounds.late, "That lease has a second left");
  app.add_flag("--newcomer", bounds.newcomer, "One router has yet to start");
  app.add_flag("--apart", bounds.apart, "One router starts cut off");
  app.add_flag("--stranded", bounds.stranded, "It has granted a lease since")->needs("--apart");
  app.add_flag("--rebooted", bounds.rebooted, "It has then lost power for a while")->needs("--apart");
  app.add_flag("--unheard", bounds.unheard, "The late lease has been renewed beyond the cut")
      ->needs("--late", "--apart");
  app.add_flag("--unready", bounds.unready, "It has yet to become ready")->needs("--rebooted");
  app.add_flag("--roomy", bounds.roomy, "The pool counts as large");
  app.add_flag("--crowded", bounds.crowded, "The pool counts as tight, though not small")
      ->excludes("--roomy");
  app.add_flag("--brief", bounds.brief, "Leases last two minutes")
      ->excludes("--roomy", "--crowded", "--ages");
  app.add_flag("--unlisted", bounds.unlisted, "New leases start as tentative")->excludes("--roomy");
  app.add_flag("--unguarded", bounds.unguarded, "A late ending is taken though a claim has come since");
  app.add_option("--only-disk", bounds.only_disk, "Only this router saved the renewals, until a blackout")
      ->check(CLI::Range(0, 2))
      ->needs("--resident");
  app.add_option_function<std::string>(
         "--without", [&](const std::string& name) { bounds.without = kSafeguards.at(name); },
         "A safeguard to take away")
      ->check(CLI::IsMember(kSafeguards));
  app.add_option("--threads", threads)->check(CLI::Range(1, 256));
  app.add_option("--most-states", most_states, "Each takes 10 bytes")
      ->check(CLI::Range(uint64_t{10'000}, uint64_t{1} << 36));
  CLI11_PARSE(app, count, arguments);

  const Result result = search(bounds, threads, most_states);
  for (const std::string& step : result.trace) fmt::print("  {}\n", step);
  fmt::print("{} states, {} with two leases: {}\n", result.states, result.with_two_leases,
             result.fault.empty() ? "no fault" : "invariant " + result.fault);
  return result.fault.empty() ? 0 : 1;
}

}  // namespace

int main(int count, char** arguments) {
  try {
    return run(count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 2;
  }
}
