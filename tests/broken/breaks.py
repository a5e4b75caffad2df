"""Breaks the router on purpose, to show that the lab's checks can fail.

Each break replaces a few words in a copy of one source file. The copies are linked into a lab of their own,
which turns on the break that TIDEMESH_BREAK names. The shipped sources hold none of this.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
SOURCES = TESTS.parent / "src"


@dataclass(frozen=True)
class Break:
    name: str
    check: str  # that must catch it
    says: str  # in its description of a violation
    scenario: str
    file: str
    old: str  # occurs once in the file
    new: str  # in which OLD stands for `old`, and BROKEN is true while the break is on


REFUSES = "if (standing.barred()) return refuse(env, exchange, standing);"

BREAKS = [
    Break("ack_before_a_neighbour_saves", "lease_saved", "lacks", "power-cut-and-lost-disk-after-acks.sim",
          "leasing/witness.cpp", "const auto begun = ", "if (BROKEN) return done(Saved::yes); OLD"),
    Break("ack_before_saving", "lease_saved", "lacks", "power-cut-among-acks.sim", "leasing/store.cpp",
          "void Store::save(const Claim& record, Done done) {", "OLD if (BROKEN) return done(true);"),
    Break("lend_an_address_twice", "lease_saved", "in one fragment", "crowd-over-thin-links.sim",
          "ownership/steward.cpp", "env.keeps(Safeguard::reservation) &&", "!BROKEN && OLD"),
    Break("renew_a_loser", "lease_saved", "as it must know", "firm-clash-in-small-fragment",
          "table/claim.cpp", "if (!record.live(now)) continue;",
          "OLD if (BROKEN && record.phone != phone) continue;"),
    Break("claim_for_a_frame", "lease_saved", "never asked for", "static-address", "roaming/entitlement.cpp",
          "entitled.push_back(address);",
          "OLD if (BROKEN && station.use.standing(address).unclaimed()) const_cast<table::Table&>(table_)"
          ".publish({.until = context_.now + 1min, .address = address, .renewed = table_.clock().now(),"
          " .phone = station.phone, .length = 1min});"),
    Break("drop_flooded_leases", "lease_known", "lacks", "reordering", "table/claims.cpp",
          "bool superseded = false;",
          "OLD if (BROKEN && log.origin != kSelf && record.address.value % 2) return false;"),
    Break("shorten_flooded_leases", "lease_known", "ends it before", "reordering", "table/claims.cpp",
          "const Logged fresh{.claim = share_life(record),",
          "Claim cut = share_life(record); if (BROKEN && log.origin > 8) cut.until -= 10min;"
          " const Logged fresh{.claim = cut,"),
    Break("refuse_a_reconnection", "address_kept", "was refused", "restart-kept-disk", "ownership/granter.cpp",
          "const bool firm = renews_firm(env, standing);",
          "if (BROKEN && standing.own && !request.has_no_lease()) return env.nak(request.phone); OLD"),
    Break("borrow_from_nobody", "small_fragment", "in vain", "crowds-borrow-addresses.sim",
          "ownership/borrower.cpp", "std::vector<RouterId> others = env.nearest_first();",
          "OLD if (BROKEN) others.clear();"),
    Break("lose_arcs", "small_fragment", "in vain", "full-pool", "ownership/ring.cpp",
          "Ring::Arc Ring::owned_by(RouterId id) const {", "OLD if (BROKEN && id.hardware() % 2) return {};"),
    Break("ignore_renewals", "address_kept", "ran out", "expiry-and-reuse", "ownership/granter.cpp",
          REFUSES, "if (BROKEN && request.kind == Kind::renewing) return; OLD"),
    Break("tentative_beats_firm", "address_kept", "was refused", "firm-beats-tentative", "table/claim.cpp",
          "bool outranks(const Claim& a, const Claim& b) {",
          "OLD if (BROKEN && a.firm() != b.firm()) return b.firm();"),
    Break("expired_beats_running", "address_kept", "no claim that may beat it", "expired-lease-on-a-disk.sim",
          "ownership/ownership.cpp", "for (const Claim& record : disk) {",
          "for (Claim record : disk) { if (BROKEN) { record.generation = record.renewed = env.stamp();"
          " record.deadline = {}; record.until = env.now() + env.settings().lease + table::kRest; }"),
    Break("route_an_intruder", "address_kept", "gave the packets", "intruder-after-a-power-cut",
          "table/claim.cpp", "keep_better(record.phone == phone ? own : rival, record);",
          "if (!BROKEN || record.phone == phone) OLD"),
    Break("ignore_a_returning_phone", "roam_reached", "lost every", "there-and-back", "roaming/presence.cpp",
          "void Presence::announce(Station& station, Ipv4 address) {",
          "OLD if (BROKEN && station.outbid.contains(address)) return;"),
    Break("believe_a_late_disconnect", "roam_reached", "lost every", "late-disconnect", "roaming/presence.cpp",
          "if (event == StationEvent::disconnected && !stations_.contains(phone)) return;",
          "OLD if (BROKEN && event == StationEvent::disconnected)"
          " for (const Ipv4 address : station(phone).use.won()) helpers_.routes.stop_delivering(address);"),
    Break("throw_off_the_winner", "address_kept", "deauthenticated", "duplicate-after-merge",
          "roaming/presence.cpp", "void Presence::on_claims_changed(const Claim& record) {",
          "OLD if (const auto both = table_.standing(record.phone, record.address); BROKEN && record.ended()"
          " && both.rival) context_.host.deauthenticate(both.rival->phone);"),
    Break("leave_a_firm_loser_unserved", "roam_reached", "lost every", "firm-loser-gets-a-second-address.sim",
          "roaming/evictions.cpp", 'context_.count("deauthentications");', "if (BROKEN) return; OLD"),
    Break("no_feasibility_test", "no_long_loop", "looped", "ring-cut", "mesh/routes.cpp",
          "const Distance own = routes_[anchor].distance;", "OLD if (BROKEN) return offers.reaches(anchor);"),
    Break("name_different_winners", "conflict_settled", "says that", "absent-loser", "leasing/conflicts.cpp",
          'context_.count("conflicts");',
          "OLD if (BROKEN && context_.id.hardware() % 2) std::swap(winner, loser);"),
    Break("settle_in_silence", "conflict_settled", "reported", "duplicate-after-merge", "leasing/conflicts.cpp",
          'context_.count("conflicts");', "OLD if (BROKEN) return;"),
    Break("leave_the_loser_connected", "conflict_settled", "has not deauthenticated", "duplicate-after-merge",
          "roaming/evictions.cpp", 'context_.count("deauthentications");', "OLD if (BROKEN) return;"),
    Break("never_refuse", "conflict_settled", "has not refused", "absent-loser", "ownership/granter.cpp",
          "if (!allowed) return;", "if (BROKEN) return; OLD"),
    Break("clones_fight_on", "conflict_settled", "clone", "cloned-mac", "roaming/presence.cpp",
          "clones_.answers_at(station.phone, other)", "!BROKEN && OLD"),
    Break("stale_fragment_count", "small_fragment", "a firm lease in a fragment of", "join-just-after-cut",
          "leasing/quorum.cpp", "void Quorum::confirm(Done done) {", "OLD if (BROKEN) return done(true);"),
    Break("refuse_without_ten", "small_fragment", "refused the firm lease",
          "firm-lease-walks-into-a-small-fragment", "ownership/granter.cpp",
          "const bool allowed =", "OLD BROKEN ||"),
    Break("never_promote", "small_fragment", "did not promote", "promotion", "ownership/granter.cpp",
          "!on_trust &&", "OLD !(BROKEN && standing.own) &&"),
    Break("serve_nobody_new", "small_fragment", "in vain", "lone-router", "ownership/granter.cpp",
          REFUSES, "if (BROKEN && !standing.own && !env.quorum_in_reach()) return; OLD"),
    Break("forget_the_list", "connection_kept", "moved to", "walk-between-providers", "exits/lists.cpp",
          "  // Hints from an earlier visit", "if (BROKEN) guest = {.phone = phone};\nOLD"),
    Break("never_go_back", "connection_kept", "has not gone back", "connections-outlive-a-cut.sim",
          "exits/lists.cpp", "std::ranges::all_of(listed, was_listed)", "BROKEN || OLD"),
    Break("ask_only_the_best_border", "connection_kept", "moved to", "new-flow-leaves-a-restarted-border.sim",
          "exits/lists.cpp", "if (outlook_.live(exit, v4))", "if (BROKEN) continue;\nOLD"),
    Break("forget_a_border_that_seems_lost", "connection_kept", "moved to",
          "call-stays-as-a-link-turns-slow.sim", "exits/lists.cpp",
          "if (outlook_.live(exit, v4))", "if (BROKEN && !borders_.serves(exit, v4)) continue;\nOLD"),
    Break("end_connections_early", "connection_kept", "was ended", "connections-outlive-a-cut.sim",
          "exits/waits.cpp", "constexpr Duration kPatience = kWaitForExit;",
          "const Duration kPatience = BROKEN ? 26s : kWaitForExit;"),
    Break("end_no_connection", "connection_kept", "was not ended", "call-with-no-border-left-is-ended.sim",
          "exits/waits.cpp", "!hint.ended && (hint.disowned", "!BROKEN && OLD"),
    Break("ignore_a_dead_provider", "connection_kept", "could not connect", "provider-dies-and-returns",
          "router/router.cpp", "parts_->at(now).on_uplink(states);",
          "if (BROKEN) states = Upstream::working; OLD"),
    Break("drop_flooded_locations", "tables_equal", "version", "reordering", "table/table.cpp",
          "if (move.is(before)) return;", "OLD if (BROKEN && before.known() && move.anchor > 9) return;"),
]

PRELUDE = """#include <cstdlib>
#include <string_view>
[[maybe_unused]] static bool broken(std::string_view name) {
  const char* chosen = std::getenv("TIDEMESH_BREAK");
  return chosen != nullptr && name == chosen;
}
"""


def source_of(file: str) -> str:
    path = SOURCES / file
    return path.read_text() if path.exists() else ""


def applies(one: Break) -> bool:
    return source_of(one.file).count(one.old) == 1


def write_copies(folder: Path) -> None:
    """A break that no longer applies is left out here, so that it fails its own test and not the build."""
    for file in {one.file for one in BREAKS}:
        text = source_of(file)
        for one in BREAKS:
            if one.file == file and applies(one):
                new = one.new.replace("BROKEN", f'broken("{one.name}")').replace("OLD", one.old)
                text = text.replace(one.old, new)
        copy = folder / file
        copy.parent.mkdir(parents=True, exist_ok=True)
        if not copy.exists() or copy.read_text() != PRELUDE + text:
            copy.write_text(PRELUDE + text)


def violations(lab: Path, scenario: str, name: str) -> tuple[int, list[dict[str, str]]]:
    with tempfile.TemporaryDirectory() as out:
        file = TESTS / "scenarios" / f"{scenario}.jsonl"
        argv = [str(lab), "run", str(file), "--engine", "sim", "--out", out]
        status = subprocess.run(argv, env={**os.environ, "TIDEMESH_BREAK": name}).returncode
        return status, json.loads(Path(out, "report.json").read_text())["violations"]


def try_break(one: Break, lab: Path) -> None:
    if not applies(one):
        sys.exit(f"src/{one.file} no longer has exactly one `{one.old}`: update {one.name} in {__file__}")
    if violations(lab, one.scenario, "")[0] != 0:
        sys.exit(f"{one.scenario} fails with no break, so it shows nothing about {one.name}")
    status, found = violations(lab, one.scenario, one.name)
    if status != 1 or not any(seen["check"] == one.check and one.says in seen["detail"] for seen in found):
        sys.exit(f"{one.check} did not catch {one.name}: no violation says '{one.says}'")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--list", choices=["name", "file"], help="print that field of each, as a CMake list")
    action.add_argument("--copy-to", type=Path, help="write the altered sources there")
    action.add_argument("--try", dest="name", choices=[one.name for one in BREAKS], help="run one break")
    parser.add_argument("--lab", type=Path, help="the lab that was built from the altered sources")
    arguments = parser.parse_args()
    if arguments.list:
        print(";".join(sorted({getattr(one, arguments.list) for one in BREAKS})), end="")
    elif arguments.copy_to:
        write_copies(arguments.copy_to)
    else:
        try_break(next(one for one in BREAKS if one.name == arguments.name), arguments.lab)


if __name__ == "__main__":
    main()
