"""Each allowance from both sides of its edge, and cases that must have none."""

import itertools

import pytest

from .checks import judge
from .record import INTERNET, Advert, Call, Fault, Lease, Probe, Record, Sight, Spell, Table
from .samples import A, B, C, D, E, FIRM, TENTATIVE, ack, correct, firm_row, nak, probe, promenade, said, seen
from .samples import flow, harbour
from .share import share_of


def fails(check: str, record: Record) -> bool:
    record.faults.sort(key=lambda fault: fault.t)
    return check in judge(record).broken


def after_a_power_cut() -> Record:
    record = correct()
    record.faults += [Fault(t, what, router) for t, what in [(18, "kill"), (19, "start")]
                      for router in range(12)]
    return record


@pytest.mark.parametrize("check, sight", [
    ("small_fragment.renews_firm", ack(43, 1, 11, B, TENTATIVE)._replace(afresh=True)),
    ("address_kept.not_refused", ack(65, 0, 1, D, FIRM)._replace(afresh=True)),
    ("address_kept.not_refused", Sight(65, 0, "deauth", 1, A))])
def test_neither_a_power_cut_nor_a_squatter_excuses_anything(check: str, sight: Sight) -> None:
    record = after_a_power_cut()
    record.probes = [Probe(64.9, 4, INTERNET, 5, INTERNET, forbidden="as another", alias=A)]
    seen(sight)(record)
    assert fails(check, record)


@pytest.mark.parametrize("ended, excused", [(11.9, False), (12.1, True)])
def test_a_lease_that_ended_before_a_grant_is_no_rival(ended: float, excused: bool) -> None:
    record = after_a_power_cut()
    seen(ack(6, 4, 5, A, FIRM), Sight(ended - 0.5, 4, "declined", 5, A), nak(65, 0, 1, A))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("router, read, excused", [(5, 51, True), (5, 52, False), (11, 51, False)])
def test_a_lease_that_has_run_out_is_the_holder_only_in_its_margin_and_across_a_split(router: int, read: int,
                                                                                      excused: bool) -> None:
    record = correct()
    seen(ack(33, 4, router, D, 16), ack(49.6, 5, 10, D, TENTATIVE))(record)
    said(read, 10, firm_row(read, D, 4, 33, router))(record)
    assert fails("address_kept.holder", record) != excused


def test_a_lease_in_its_margin_excuses_no_refusal() -> None:
    record = correct()
    seen(ack(33, 4, 5, D, 16), ack(49.6, 5, 10, D, TENTATIVE), nak(51, 5, 10, D))(record)
    assert fails("address_kept.not_refused", record)


@pytest.mark.parametrize("how, excused", [("declined", False), ("released", True)])
def test_a_released_lease_is_a_rival_after_a_power_cut(how: str, excused: bool) -> None:
    record = after_a_power_cut()
    seen(ack(6, 4, 5, A, FIRM), Sight(11, 4, how, 5, A), nak(65, 0, 1, A))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("released, excused", [(62, False), (69, True)])
def test_a_release_that_the_router_must_know_of_excuses_no_refusal(released: int, excused: bool) -> None:
    record = correct()
    seen(Sight(released, 2, "released", 5, C))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("router, lease_s, excused", [
    (11, TENTATIVE, True), (11, FIRM, False), (0, TENTATIVE, False)])
def test_a_dead_lease_beats_only_a_tentative_one_that_its_disk_could_not_hear_of(router: int, lease_s: int,
                                                                                 excused: bool) -> None:
    record = correct()
    record.backed_up = 11
    record.faults += [Fault(40, "kill", router), Fault(41, "start", router, disk="old")]
    seen(ack(6, 4, 5, D, FIRM), Sight(12, 4, "declined", 5, D), ack(33, 5, 5, D, lease_s),
         nak(51, 5, 5, D))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("declined_at, excused", [(11, True), (5, False)])
def test_a_decline_across_a_split_is_not_yet_known(declined_at: int, excused: bool) -> None:
    record = correct()
    seen(ack(24, 4, 5, D, FIRM), Sight(37, 4, "declined", declined_at, D), ack(42, 5, 5, D, TENTATIVE),
         nak(51, 5, 5, D))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("late_s", [4.9, 5.1])
def test_a_firm_claim_may_be_renewed_just_after_its_end(late_s: float) -> None:
    record = correct()
    seen(Sight(20, 4, "unheard", 5, D, FIRM), ack(120 + late_s, 4, 11, D, FIRM))(record)
    record.faults.pop()  # The cut stays.
    assert fails("small_fragment.no_new_firm", record) == (late_s > 5)


@pytest.mark.parametrize("renewed_at, excused", [(11, True), (5, False)])
def test_a_decline_does_not_end_a_renewal_from_across_a_split(renewed_at: int, excused: bool) -> None:
    record = correct()
    seen(ack(25, 4, 5, D, FIRM), ack(35, 4, renewed_at, D, FIRM), Sight(37, 4, "declined", 5, D),
         ack(42, 5, 5, D, FIRM), nak(51, 5, 5, D))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("died, disk, excused", [
    (39, "kept", True), (39, "empty", False), (11, "kept", False), (39, "old", False)])
def test_a_disk_may_bring_a_claim_back_whole(died: int, disk: str, excused: bool) -> None:
    record = correct()
    record.backed_up = 11
    record.faults += [Fault(died, "kill", 3), Fault(40, "start", 3, disk=disk)]
    said(65, 7, firm_row(65, A, 0, 40, 1))(record)
    assert fails("lease_saved.only_by_request", record) != excused


@pytest.mark.parametrize("named", [D, E])
def test_a_request_with_no_answer_may_leave_a_claim_on_its_address(named: str) -> None:
    record = correct()
    seen(Sight(64, 4, "asked", 7, named, named=named))(record)
    said(65, 7, firm_row(65, D, 4, 64, 7))(record)
    assert fails("lease_saved.only_by_request", record) == (named == E)


@pytest.mark.parametrize("answered, given, excused", [(67, D, True), (64.1, E, False)])
def test_a_claim_may_come_before_a_slow_ack(answered: float, given: str, excused: bool) -> None:
    record = correct()
    seen(Sight(64, 4, "asked", 7, asked_t=64, afresh=True),
         ack(answered, 4, 7, given, FIRM)._replace(asked_t=64))(record)
    said(65, 7, firm_row(65, D, 4, 64, 7))(record)
    assert fails("lease_saved.only_by_request", record) != excused


@pytest.mark.parametrize("begun_at, excused", [(11, True), (4, False)])
def test_an_exchange_begun_across_a_split_may_have_left_a_claim(begun_at: int, excused: bool) -> None:
    record = correct()
    seen(ack(40, 4, 2, D, TENTATIVE), Sight(49, 5, "unheard", begun_at, D, TENTATIVE),
         ack(51, 5, 5, D, TENTATIVE)._replace(asked_t=48))(record)
    assert fails("lease_saved.no_second_grant", record) != excused


@pytest.mark.parametrize("t, named, lease_s, excused", [
    (39, D, TENTATIVE, True), (39, "", TENTATIVE, False), (39, D, FIRM, False), (41, D, TENTATIVE, False)])
def test_a_named_address_may_be_taken_on_trust_only_as_a_fragment_changes(t: float, named: str, lease_s: int,
                                                                          excused: bool) -> None:
    record = correct()
    seen(ack(t, 4, 2, D, FIRM), ack(t + 0.1, 5, 8, D, lease_s)._replace(named=named))(record)
    assert fails("lease_saved.granted_once", record) != excused


@pytest.mark.parametrize("t, named, excused", [(45, D, True), (45, "", False), (65, D, False)])
def test_only_such_an_address_may_be_tentative_among_ten(t: float, named: str, excused: bool) -> None:
    record = correct()
    seen(ack(t, 4, 2, D, TENTATIVE)._replace(named=named))(record)
    assert fails("small_fragment.large_is_firm", record) != excused


@pytest.mark.parametrize("ending, named, excused", [("released", D, True), ("released", "", False),
                                                    ("left", D, False)])
def test_an_address_that_another_has_released_is_tentative_if_it_is_named(ending: str, named: str,
                                                                          excused: bool) -> None:
    record = correct()
    seen(ack(62, 5, 3, D, FIRM), Sight(63, 5, ending, 3, D),
         ack(65, 4, 2, D, TENTATIVE)._replace(named=named))(record)
    assert fails("small_fragment.large_is_firm", record) != excused
    seen(ack(75, 4, 2, D, TENTATIVE)._replace(named=D))(record)
    assert fails("small_fragment.large_is_firm", record)


@pytest.mark.parametrize("what, took_s, excused", [("cut", 14.1, True), ("cut", 13, False),
                                                   ("mend", 6.1, True), ("mend", 5, False)])
def test_a_fragment_is_small_only_while_it_is_surely_cut_off(what: str, took_s: float, excused: bool) -> None:
    record = correct()
    record.faults = [fault._replace(took_s=took_s) if fault.what == what else fault for fault in record.faults]
    seen(nak(44, 1, 11, B))(record)
    assert fails("small_fragment.firm_not_revoked", record) != excused


@pytest.mark.parametrize("owner, excused", [(11, True), (4, False)])
def test_both_hold_only_for_an_address_whose_owner_is_across_the_cut(owner: int, excused: bool) -> None:
    record = correct()
    record.hardware = [*range(12)]
    address = max(share_of(record, frozenset({owner}), set()))
    named = ack(39.1, 5, 8, address, TENTATIVE)._replace(named=address)
    seen(ack(39, 4, 2, address, FIRM), named)(record)
    assert fails("lease_saved.granted_once", record) != excused
    seen(named._replace(t=45, asked_t=44.9, phone=4), without=39)(record)
    assert fails("small_fragment.large_is_firm", record) != excused


@pytest.mark.parametrize("phone, address, excused", [(3, C, True), (4, B, False)])
def test_a_small_fragment_refuses_only_a_claim_that_it_knows_as_tentative(phone: int, address: str,
                                                                          excused: bool) -> None:
    record = correct()
    seen(nak(44, phone, 10, address))(record)
    assert fails("small_fragment.firm_not_revoked", record) != excused


@pytest.mark.parametrize("router, named, afresh, excused", [
    (11, B, False, True), (11, B, True, False), (11, D, False, False), (5, B, False, False)])
def test_a_small_fragment_may_ignore_a_request_for_a_taken_address(router: int, named: str, afresh: bool,
                                                                   excused: bool) -> None:
    record = correct()
    seen(*(Sight(t, 4, "asked", router, afresh=afresh, named=named) for t in range(33, 41)))(record)
    assert fails("small_fragment.served", record) != excused


@pytest.mark.parametrize("missed", [FIRM, TENTATIVE])
def test_a_firm_claim_whose_ack_was_missed_renews_as_firm(missed: int) -> None:
    record = correct()
    seen(Sight(29, 4, "unheard", 5, D, missed), ack(35, 4, 11, D, FIRM))(record)
    assert fails("small_fragment.no_new_firm", record) == (missed == TENTATIVE)


@pytest.mark.parametrize("phone, address, excused", [(2, C, True), (1, B, False)])
def test_a_squatter_may_take_packets_only_where_the_lease_is_unknown(phone: int, address: str,
                                                                     excused: bool) -> None:
    record = correct()
    seen(Sight(43, 2, "left", 5), Sight(43.1, 2, "associated", 11), without=41)(record)
    record.probes = [Probe(48.9, 4, INTERNET, 10, INTERNET, forbidden="as another", alias=address),
                     probe(49, INTERNET, phone, 10, 11, False)]
    assert fails("roam_reached.probe", record) != excused


@pytest.mark.parametrize("squatted", [False, True])
def test_a_phone_from_across_a_split_is_made_to_ask_only_beside_a_squatter(squatted: bool) -> None:
    record = correct()
    seen(Sight(43, 2, "left", 5), Sight(43.1, 2, "associated", 11), Sight(44, 2, "deauth", 11, C),
         without=41)(record)
    record.tables = []
    record.probes = [Probe(31, 4, INTERNET, 10, INTERNET, forbidden="as another", alias=C)] * squatted
    assert fails("address_kept.not_refused", record) != squatted


@pytest.mark.parametrize("rival_s, lost", itertools.product([FIRM, TENTATIVE], [51.9, 52.1]))
def test_only_a_firm_rival_may_keep_a_firm_lease_from_its_packets(rival_s: int, lost: float) -> None:
    record = correct()
    seen(ack(41, 3, 10, C, rival_s), without=41)(record)
    record.probes = [probe(t, 0, 2, 1, 5, t != lost) for t in (49, 50.5, lost)]
    assert fails("roam_reached.probe", record) == (rival_s == TENTATIVE and lost > 52)


@pytest.mark.parametrize("after_s", [0.01, 0.1, 0.7])
def test_no_phone_may_be_thrown_off_as_it_returns(after_s: float) -> None:
    record = correct()
    seen(Sight(60, 0, "left", 1), Sight(60.1, 0, "associated", 2), Sight(60.9, 0, "left", 2),
         Sight(61, 0, "associated", 1), Sight(61 + after_s, 0, "deauth", 1, A))(record)
    assert fails("address_kept.not_refused", record)


def test_no_phone_may_be_thrown_off_for_a_roam_in_the_middle_of_an_exchange() -> None:
    record = correct()
    seen(Sight(64, 0, "left", 1), Sight(64.5, 0, "associated", 2, bound=False), Sight(64.51, 0, "asked", 2, A),
         Sight(64.6, 0, "left", 2), Sight(64.7, 0, "associated", 3), Sight(65.4, 0, "deauth", 3, A))(record)
    assert fails("address_kept.not_refused", record)


@pytest.mark.parametrize("came, excused", [(9.1, True), (8.5, False)])
def test_after_a_start_only_visits_within_two_seconds_cannot_be_ordered(came: float, excused: bool) -> None:
    record = correct()
    record.kinds = ["Sleeper", *["Phone"] * 3]
    seen(Sight(came, 0, "associated", 2), Sight(10.9, 0, "left", 2), Sight(18, 0, "deauth", 1, A))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("rival_at, saw, excused", [
    (10, "deauth", True), (10, "nak", False), (5, "deauth", False)])
def test_two_phones_whose_leases_are_unknown_are_made_to_ask_where_they_meet(rival_at: int, saw: str,
                                                                             excused: bool) -> None:
    record = correct()
    seen(ack(35, 4, 2, D, TENTATIVE), ack(35, 5, 8, D, TENTATIVE), Sight(36, 4, "associated", 11),
         Sight(36, 5, "associated", rival_at), Sight(37, 4, saw, 11, D))(record)
    assert fails("conflict_settled.not_silent", record) != excused


@pytest.mark.parametrize("twin_at, excused", [(10, True), (5, False)])
def test_the_second_of_them_may_be_a_twin(twin_at: int, excused: bool) -> None:
    record = correct()
    record.twins = [Spell(36, 45, 5, twin_at)]
    seen(ack(35, 4, 2, D, TENTATIVE), ack(35, 5, 8, D, TENTATIVE), Sight(36, 4, "associated", 11),
         Sight(37, 4, "deauth", 11, D))(record)
    assert fails("conflict_settled.not_silent", record) != excused


@pytest.mark.parametrize("asked, excused", [(64.5, True), (66.5, False)])
def test_another_address_is_judged_from_when_the_phone_asked(asked: float, excused: bool) -> None:
    record = correct()
    said(64, 1, firm_row(64, A, 4, 60, 7))(record)
    seen(ack(67.5, 0, 1, D, FIRM)._replace(asked_t=asked))(record)
    assert fails("conflict_settled.one_keeps_it", record) != excused


@pytest.mark.parametrize("mended, excused", [(50.5, True), (50.7, False)])
def test_a_location_may_cross_a_link_just_before_it_is_noted_as_mended(mended: float, excused: bool) -> None:
    record = correct()
    record.faults[-1] = Fault(mended, "mend", 9, 10)
    said(50, 7, firm_row(50, A, 0, 12, 11))(record)
    assert fails("conflict_settled.location", record) != excused


@pytest.mark.parametrize("exchange, excused", [(63.9, True), (63.8, False)])
def test_an_ack_answers_only_the_requests_of_its_own_exchange(exchange: float, excused: bool) -> None:
    record = correct()
    seen(Sight(63.8, 4, "asked", 7, asked_t=63.8, afresh=True),
         ack(64, 4, 7, E, FIRM)._replace(asked_t=exchange))(record)
    said(65, 7, firm_row(65, D, 4, 64, 7))(record)
    assert fails("lease_saved.only_by_request", record) != excused


@pytest.mark.parametrize("pause_s", [0.8, 5])
def test_a_short_pause_earns_one_second(pause_s: float) -> None:
    record = correct()
    record.faults += [Fault(65 - pause_s, "pause", 0), Fault(65, "resume", 0)]
    said(67, 0, firm_row(67, A, 0, 0, 1))(record)
    assert fails("lease_saved.outlives_granter", record) == (pause_s < 5)


def test_a_router_that_keeps_stalling_must_still_serve() -> None:
    record = correct()
    record.faults += [Fault(t + delay, what, 0) for t in range(55, 79, 3)
                      for delay, what in [(0, "pause"), (0.8, "resume")]]
    seen(*(Sight(t, 4, "asked", 0) for t in range(56, 78)))(record)
    assert fails("small_fragment.served", record)


@pytest.mark.parametrize("cut", [(2, 4), (3, 4)])
def test_only_a_fault_on_its_path_gives_a_lease_more_time(cut: tuple[int, int]) -> None:
    record = correct()
    record.links.append((2, 4))
    record.faults.append(Fault(66, "cut", *cut))
    record.tables = [table for table in record.tables if table.t <= 70]
    seen(ack(64.5, 4, 1, D, FIRM))(record)
    record.tables = [table for table in record.tables if table.router == 7]
    assert fails("lease_known.in_table", record) == (cut == (3, 4))


@pytest.mark.parametrize("came, t, excused", [(9.1, 26, True), (8.9, 26, False), (9.1, 28, False)])
def test_a_sleeper_whose_visits_no_list_can_order_waits_for_its_recall(came: float, t: int,
                                                                       excused: bool) -> None:
    record = correct()
    record.kinds = ["Phone", "Sleeper", "Phone", "Phone"]
    record.faults += [Fault(16, "kill", 11), Fault(17, "start", 11)]
    seen(Sight(came, 1, "associated", 10), Sight(10.9, 1, "left", 10))(record)
    record.probes = [probe(t, INTERNET, 1, 0, 11, False)]
    assert fails("roam_reached.probe", record) != excused


@pytest.mark.parametrize("jammed, lost", itertools.product([False, True], [2, 3]))
def test_full_links_may_drop_two_probes_in_a_row(jammed: bool, lost: int) -> None:
    record = correct()
    record.jams = [(58, 70)] * jammed
    record.probes = [probe(62 + turn / 5, 0, 1, 1, 11, False) for turn in range(lost)]
    assert bool(judge(record).broken) != (jammed and lost == 2)


@pytest.mark.parametrize("lost", [2, 3])
def test_full_links_may_drop_as_many_of_a_clones_probes(lost: int) -> None:
    record = promenade()
    record.jams = [(35, 45)]
    record.probes = [sent._replace(at=-1) if sent.target == 2 and 40 <= sent.t < 40 + lost else sent
                     for sent in record.probes]
    assert fails("clones.settled", record) == (lost == 3)


@pytest.mark.parametrize("shown", [False, True])
def test_a_cut_beside_a_router_excuses_it_until_a_packet_shows_its_way(shown: bool) -> None:
    record = promenade()
    record.links.append((2, 4))
    record.faults.insert(-1, Fault(57.1, "cut", 2, 4))
    record.probes = [probe(t, INTERNET, 1, 0, 3) for t in (56, 57.2 if shown else 56.5, 58)]
    record.probes.insert(2, Probe(57.5, INTERNET, 1, 0, 3, path=(0, 1, 2)))
    assert fails("roam_reached.probe", record) == shown


@pytest.mark.parametrize("own_exit, excused", [(0, False), (11, True)])
def test_a_packet_that_leaves_by_one_uplink_shows_the_way_to_that_one_alone(own_exit: int,
                                                                            excused: bool) -> None:
    record = promenade()
    record.uplinks = [0, 11]
    record.faults.insert(-1, Fault(57.1, "cut", 4, 5))
    record.probes = [probe(t, 0, INTERNET, 4, INTERNET, t != 57.5) for t in (56, 57.2, 57.5, 58)]
    if own_exit == 11:
        record.probes.insert(0, Probe(50, 0, INTERNET, 4, INTERNET, 11, tuple(range(4, 12))))
        record.probes[1:] = [sent._replace(source=1) if sent.arrived else sent for sent in record.probes[1:]]
    assert fails("roam_reached.internet", record) != excused


@pytest.mark.parametrize("echoes", [1, 2])
def test_a_connection_may_wait_on_after_one_echo_but_not_once_it_flows(echoes: int) -> None:
    record = promenade()
    record.faults[14:14] = [Fault(20, "cut", 0, 1), Fault(25, "mend", 0, 1)]
    record.calls = [Call(13, 80, 0, [*range(14, 20), *range(36, 36 + echoes), *range(45, 80)])]
    assert fails("connections.resume", record) == (echoes == 2)


@pytest.mark.parametrize("twin_at, excused", [(10, True), (8, False)])
def test_a_twin_that_was_across_a_split_has_the_time_of_a_merge(twin_at: int, excused: bool) -> None:
    record = correct()
    record.twins = [Spell(32, 40, 0, twin_at)]
    record.probes = [probe(t, INTERNET, 0, 0, 1, t != 50.5) for t in (49, 50.5, 51)]
    assert fails("roam_reached.probe", record) != excused


@pytest.mark.parametrize("tried", [False, True])
def test_a_cut_is_on_the_way_once_a_packet_has_been_lost_over_it(tried: bool) -> None:
    record = promenade()
    record.links.append((2, 4))
    record.faults.insert(-1, Fault(57.1, "cut", 2, 4))
    record.probes = [probe(56, INTERNET, 1, 0, 3), *[Probe(57.2, INTERNET, 1, 0, 3, path=(0, 1, 2, 4))] * tried,
                     probe(57.5, INTERNET, 1, 0, 3, False), probe(58, INTERNET, 1, 0, 3)]
    assert fails("roam_reached.probe", record) != tried


@pytest.mark.parametrize("roamed, excused", [(28.1, True), (27.9, False)])
def test_a_roam_just_before_a_split_has_the_time_of_a_merge(roamed: float, excused: bool) -> None:
    record = correct()
    seen(Sight(20, 0, "left", 1), Sight(20.1, 0, "associated", 10), Sight(roamed, 0, "left", 10),
         Sight(roamed + 0.1, 0, "associated", 1))(record)
    record.probes = [probe(t, INTERNET, 0, 0, 1, t != 50.5) for t in (49, 50.5, 51)]
    assert fails("roam_reached.probe", record) != excused


@pytest.mark.parametrize("lost, excused", [(42.4, True), (42.6, False)])
def test_a_silent_phone_whose_lease_was_unknown_is_owed_packets_once_it_renews(lost: float,
                                                                               excused: bool) -> None:
    record = correct()
    record.faults[-1:-1] = [Fault(t, what, router, disk=disk) for t, what, disk in
                            [(31, "kill", "kept"), (32, "start", "empty")] for router in (10, 11)]
    record.probes = [probe(lost, INTERNET, 1, 11, 11, False)]
    assert fails("roam_reached.probe", record) != excused


@pytest.mark.parametrize("valid_s", [20, 10])
def test_a_phone_may_be_told_of_an_earlier_prefix_only_while_it_is_valid(valid_s: int) -> None:
    record, first = correct(), "100.64.0.9"
    seen(Sight(28, 4, "advertised", 5, first, valid_s), Sight(32, 4, "advertised", 11, "100.64.0.10", 20),
         Sight(40, 4, "advertised", 11, first, 8))(record)
    assert fails("address_kept.not_refused", record) == (valid_s == 10)


@pytest.mark.parametrize("told", [59, 62])
def test_a_loser_has_the_time_of_a_merge_even_where_the_winner_renews(told: int) -> None:
    record = correct()
    seen(Sight(46, 3, "associated", 10), Sight(51, 2, "left", 5), Sight(51.1, 2, "associated", 10),
         ack(51.2, 2, 10, C, FIRM), nak(told, 3, 10, C), without=71)(record)
    assert fails("conflict_settled.loser_told", record) == (told == 62)


@pytest.mark.parametrize("cut, lost, excused", [(49.4, 51.9, True), (49.4, 52.1, False), (49.2, 51.9, False)])
def test_a_merge_is_overheard_across_a_cut_that_is_not_yet_noticed(cut: float, lost: float,
                                                                   excused: bool) -> None:
    record = correct()
    record.faults.append(Fault(cut, "cut", 5, 6))
    record.probes = [probe(t, 0, 2, 1, 5, t != lost) for t in (49, 50.5, lost)]
    assert fails("roam_reached.probe", record) != excused


@pytest.mark.parametrize("squatter_at, excused", [(11, True), (8, False)])
def test_a_merge_brings_a_squatters_location_only_from_the_far_side(squatter_at: int, excused: bool) -> None:
    record = correct()
    record.probes = [Probe(45, 4, INTERNET, squatter_at, INTERNET, forbidden="as another", alias=A),
                     *(probe(t, INTERNET, 0, 0, 1, t != 50.5) for t in (49, 50.5, 51))]
    assert fails("roam_reached.probe", record) != excused


@pytest.mark.parametrize("judge, lease_s, excused", [
    (5, TENTATIVE, True), (5, FIRM, False), (10, TENTATIVE, False)])
def test_a_decline_that_is_unheard_of_ends_nothing(judge: int, lease_s: int, excused: bool) -> None:
    record = correct()
    seen(ack(24, 4, 5, D, FIRM), Sight(37, 4, "declined", 11, D), ack(42, 5, 11, D, TENTATIVE),
         ack(44, 5, judge, D, lease_s), Sight(51, 5, "deauth", judge, D))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("advertised_at, excused", [(5, True), (10, False)])
def test_an_advertisement_across_a_split_shows_a_claim_of_its_own(advertised_at: int, excused: bool) -> None:
    record = correct()
    record.kinds = ["Phone"] * 4 + ["DualStack", "Phone"]
    record.adverts = [Advert(34, 4, advertised_at, D, FIRM, 75, "")]
    seen(ack(33, 4, 11, D, FIRM), Sight(37, 4, "declined", 11, D), ack(42, 5, 11, D, TENTATIVE),
         nak(51, 5, 11, D))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("slow, waited_s", itertools.product([False, True], [9, 10]))
def test_slow_routers_have_the_promised_time_to_serve(slow: bool, waited_s: int) -> None:
    record = correct()
    record.crawls = [(60, 75)] * slow
    seen(*(Sight(62 + t, 4, "asked", 3) for t in range(waited_s + 1)))(record)
    assert fails("small_fragment.served", record) != (slow and waited_s < 10)


@pytest.mark.parametrize("slow, lost", itertools.product([False, True], [74.9, 75.1]))
def test_slow_routers_have_ten_seconds_to_miss_a_twin(slow: bool, lost: float) -> None:
    record = correct()
    record.crawls, record.twins = [(60, 75)] * slow, [Spell(62, 65, 0, 8)]
    record.probes = [probe(lost, INTERNET, 0, 0, 1, False)]
    assert fails("roam_reached.probe", record) != (slow and lost < 75)


@pytest.mark.parametrize("sender, excused", [(5, True), (6, False)])
def test_a_phone_that_has_sent_from_an_address_has_named_it(sender: int, excused: bool) -> None:
    record = correct()
    record.faults[-2:] = [Fault(30, "cut", 5, 6)]
    record.probes = [Probe(35.5, sender, INTERNET, 8, INTERNET, forbidden="as another", alias=D)]
    seen(ack(35, 4, 2, D, TENTATIVE), ack(36, 5, 8, D, TENTATIVE), without=41)(record)
    assert fails("lease_saved.own_share", record) != excused


@pytest.mark.parametrize("kind", ["Ipv6Only", "Phone"])
def test_a_solicitation_with_no_answer_may_leave_a_claim_on_any_address(kind: str) -> None:
    record = correct()
    record.kinds = ["Phone"] * 4 + [kind]
    seen(Sight(64, 4, "asked", 7, D))(record)
    said(65, 7, firm_row(65, D, 4, 64, 7))(record)
    assert fails("lease_saved.only_by_request", record) == (kind == "Phone")


@pytest.mark.parametrize("started, waited_s", itertools.product([61, 63], [9, 10]))
def test_a_phone_may_wait_the_promised_time_for_a_router_that_starts(started: int, waited_s: int) -> None:
    record = correct()
    record.faults += [Fault(60.5, "kill", 0), Fault(started, "start", 0), Fault(66, "cut", 0, 1)]
    seen(*(Sight(62 + t, 4, "asked", 3) for t in range(waited_s + 1)))(record)
    assert fails("small_fragment.served", record) != (started == 63 and waited_s < 10)


@pytest.mark.parametrize("thrown_off", [71.1, 71.2])
def test_a_losers_deauthentication_may_come_just_after_its_new_lease(thrown_off: float) -> None:
    record = correct()
    seen(ack(71.05, 3, 10, D, FIRM), Sight(thrown_off, 3, "deauth", 10, D))(record)
    assert fails("address_kept.not_refused", record) == (thrown_off == 71.2)


@pytest.mark.parametrize("echoes", [[], [13.5]])
def test_only_a_connection_that_never_opened_may_time_out(echoes: list[float]) -> None:
    record = promenade()
    record.calls = [Call(13, 14, 0, echoes, "Connection timed out")]
    assert fails("connections.unbroken", record) == bool(echoes)


@pytest.mark.parametrize("read_at, asked, excused", [(45, 51, True), (45, 49, True), (40, 51, False)])
def test_addresses_that_rest_beyond_a_merge_may_fill_the_pool(read_at: int, asked: int, excused: bool) -> None:
    record = correct()
    rows = [Lease(f"100.64.0.{host}", 5, "revoked", False, 0, -1) for host in range(5, 255)]
    said(read_at, 11, rows)(record)
    seen(*(Sight(t, 4, "asked", 3) for t in range(asked, 59)))(record)
    assert fails("small_fragment.served", record) != excused


@pytest.mark.parametrize("asked, excused", [(42, True), (58, True), (62, False)])
def test_leases_that_ran_out_fill_the_pool_until_every_router_has_been_heard(asked: int, excused: bool) -> None:
    record = correct()
    said(26, 3, [Lease(f"100.64.0.{host}", 5, "firm", True, 1, -1) for host in range(5, 255)])(record)
    seen(*(Sight(t, 4, "asked", 3) for t in range(asked, asked + 8)))(record)
    assert fails("small_fragment.served", record) != excused


@pytest.mark.parametrize("read_at, written, end, off, excused", [
    (51, 58, "kill", range(12), True), (49, 58, "kill", range(12), False), (51, 58, "kill", range(11), False),
    (47, 54, "kill", range(12), True), (45, 54, "kill", range(12), False), (47, 54, "stop", range(12), False)])
def test_a_rest_stands_still_from_the_oldest_write_if_every_router_goes_off(
        read_at: int, written: int, end: str, off: range, excused: bool) -> None:
    record = correct()
    seen(*(ack(written if router == 7 else 58, 0, router, A, FIRM) for router in range(12)))(record)
    record.faults += [Fault(t, what, router) for t, what in [(58, end), (66, "start")] for router in off]
    rows = [Lease(f"100.64.0.{host}", 5, "revoked", False, 0, -1) for host in range(5, 255)]
    said(read_at, 3, rows)(record)
    seen(*(Sight(t, 4, "asked", 3) for t in range(68, 79)))(record)
    assert fails("small_fragment.served", record) != excused


@pytest.mark.parametrize("paused", [1, 8, 9])
def test_a_clone_may_wait_for_either_router_to_resume(paused: int) -> None:
    record = correct()
    record.twins = [Spell(62, 65, 0, 8)]
    record.faults += [Fault(65.5, "pause", paused), Fault(66.3, "resume", paused)]
    record.probes = [probe(69, INTERNET, 0, 0, 1, False)]
    assert fails("roam_reached.probe", record) == (paused == 9)


@pytest.mark.parametrize("begun_at, excused", [(11, True), (3, False)])
def test_an_offer_from_across_a_split_may_be_taken_up_tentatively(begun_at: int, excused: bool) -> None:
    record = correct()
    seen(Sight(44, 4, "associated", begun_at), Sight(44.5, 4, "left", begun_at),
         Sight(44.6, 4, "associated", 2), ack(45, 4, 2, D, TENTATIVE)._replace(asked_t=44))(record)
    assert fails("small_fragment.large_is_firm", record) != excused


@pytest.mark.parametrize("talks", [False, True])
def test_a_silent_phone_with_no_ipv4_may_lapse_where_its_lease_is_lost(talks: bool) -> None:
    record = correct()
    record.faults[-1:] = [Fault(t, what, router, disk=disk) for t, what, disk in
                          [(31, "kill", "kept"), (32, "start", "empty")] for router in (10, 11)]
    record.probes = [probe(40, 4, INTERNET, 11, INTERNET, False)] * talks
    seen(Sight(20, 4, "associated", 11), Sight(20, 4, "advertised", 11, D, 50),
         Sight(70, 4, "expired", 11, D))(record)
    assert fails("address_kept.renewed", record) == talks


@pytest.mark.parametrize("asked, excused", [(49.9, True), (60.9, False)])
def test_a_request_that_is_refused_may_leave_a_claim_only_at_a_merge(asked: float, excused: bool) -> None:
    record = correct()
    seen(Sight(asked, 4, "asked", 7, D, asked_t=asked, named=D),
         nak(asked + 0.3, 4, 7, D)._replace(asked_t=asked))(record)
    said(round(asked), 7, firm_row(round(asked), D, 4, asked, 7))(record)
    assert fails("lease_saved.only_by_request", record) != excused


@pytest.mark.parametrize("dark, excused", [((10, 11), True), ((11,), False)])
def test_a_decline_is_lost_when_all_who_heard_it_lose_power(dark: tuple[int, ...], excused: bool) -> None:
    record = correct()
    record.faults += [Fault(t, what, router, disk=disk) for router in dark
                      for t, what, disk in [(38, "kill", "kept"), (39, "start", "empty")]]
    seen(ack(24, 4, 5, D, FIRM), Sight(37, 4, "declined", 11, D), ack(45, 5, 11, D, TENTATIVE),
         Sight(51, 5, "deauth", 11, D))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("renewed, excused", [(76, True), (78, False)])
def test_a_slow_request_may_leave_a_longer_claim(renewed: int, excused: bool) -> None:
    record = correct()
    seen(Sight(40, 4, "asked", 7, D, named=D))(record)
    said(79, 7, firm_row(79, D, 4, renewed, 7))(record)
    assert fails("lease_saved.only_by_request", record) != excused


@pytest.mark.parametrize("thrown_off", [False, True])
def test_a_loser_that_was_thrown_off_and_left_holds_the_address_no_longer(thrown_off: bool) -> None:
    record = correct()
    seen(*[Sight(53, 3, "deauth", 10, C)] * thrown_off, Sight(55, 2, "declined", 5, C), ack(68, 4, 5, C, FIRM),
         without=71)(record)
    assert fails("lease_saved.no_second_grant", record) != thrown_off


@pytest.mark.parametrize("strayed, talks", itertools.product([False, True], repeat=2))
def test_a_phone_known_only_by_a_stray_packet_may_be_thrown_off(strayed: bool, talks: bool) -> None:
    record = correct()
    record.faults[-1:] = [Fault(t, what, router, disk=disk) for t, what, disk in
                          [(31, "kill", "kept"), (32, "start", "empty")] for router in (10, 11)]
    record.probes = [Probe(37.5, 1, INTERNET, 11, INTERNET, forbidden="as another", alias=D)] * strayed \
        + [probe(38, 1, INTERNET, 11, INTERNET, False)] * talks
    seen(Sight(41, 1, "deauth", 11, B))(record)
    assert fails("address_kept.not_refused", record) != (strayed and not talks)


@pytest.mark.parametrize("lease_s", [19, 20])
def test_no_answer_is_owed_for_a_lease_that_the_router_sees_run_out(lease_s: int) -> None:
    record = promenade()
    record.arps.clear()
    seen(ack(12, 1, 2, D, lease_s), ack(29, 1, 11, D, FIRM), without=12)(record)
    record.sights = [sight for sight in record.sights if sight.phone != 1 or not 13 < sight.t < 16]
    assert fails("arp.answered", record) == (lease_s == 20)


@pytest.mark.parametrize("declined_at, renewing", [(5, False), (5, True), (11, False)])
def test_no_lease_is_refused_because_its_address_was_declined(declined_at: int, renewing: bool) -> None:
    record = correct()
    seen(ack(35, 4, declined_at, D, FIRM), Sight(35.1, 4, "declined", declined_at, D),
         ack(46, 5, 11, D, TENTATIVE), nak(48, 5, 5, D)._replace(bound=renewing))(record)
    assert fails("conflict_settled.not_silent", record)


def with_own_addresses_left(own_left: int) -> Record:
    record = correct()
    record.hardware = [*range(12)]
    own = sorted(share_of(record, frozenset({10, 11}), set()) - {A, B, C})
    said(33, 11, [Lease(address, 5, "revoked", False, 0, -1) for address in own[own_left:]])(record)
    seen(*(Sight(t, 4, "asked", 11) for t in range(33, 41)))(record)
    return record


@pytest.mark.parametrize("own_left", [3, 4])
def test_a_fragment_is_full_when_its_own_addresses_are_taken(own_left: int) -> None:
    assert fails("small_fragment.served", with_own_addresses_left(own_left)) == (own_left > 3)


@pytest.mark.parametrize("own_left", [3, 4])
def test_a_request_to_a_router_that_is_off_changes_nothing_in_that(own_left: int) -> None:
    record = with_own_addresses_left(own_left)
    record.faults.append(Fault(39.5, "kill", 11))
    assert fails("small_fragment.served", record) == (own_left > 3)


def starved_from(t: int, record: Record) -> bool:
    """Routers 10 and 11 are cut off, and the arcs of those that have kept their disks are taken."""
    record.hardware, record.end = [*range(2, 12), 0, 1], t + 20
    record.faults.remove(next(fault for fault in record.faults if fault.what == "mend"))
    own = sorted(share_of(record, frozenset({10, 11} - {fault.router for fault in record.faults
                                                        if fault.disk == "empty"}), set()))
    record.tables = [Table(t, t, 11, [Lease(address, 5, "revoked", False, 0, -1) for address in own], [])]
    seen(*(Sight(t + second, 4, "asked", 11) for second in range(8)))(record)
    return fails("small_fragment.served", record)


@pytest.mark.parametrize("t, excused", [(215, True), (225, False)])
def test_absent_routers_addresses_are_left_alone_for_three_minutes_only(t: int, excused: bool) -> None:
    assert starved_from(t, correct()) != excused


@pytest.mark.parametrize("wiped_at, excused", [(16, True), (14, False)])
def test_a_lost_disk_excuses_an_arc_only_until_the_router_before_it_has_been_met(wiped_at: int,
                                                                                 excused: bool) -> None:
    record = correct()
    record.faults += [Fault(wiped_at - 1, "kill", 10), Fault(wiped_at, "start", 10, disk="empty")]
    assert starved_from(60, record) != excused


@pytest.mark.parametrize("named, afresh, excused", [(D, False, True), (D, True, False), ("", True, False)])
def test_a_declined_address_goes_only_to_a_phone_that_uses_it(named: str, afresh: bool, excused: bool) -> None:
    record = correct()
    record.probes = [Probe(69, 5, INTERNET, 5, INTERNET, forbidden="as another", alias=D)]
    seen(ack(60, 4, 5, D, FIRM), Sight(60.1, 4, "declined", 5, D),
         ack(70, 5, 5, D, FIRM)._replace(named=named, afresh=afresh))(record)
    assert fails("dhcp.declined_rests", record) != excused


def test_a_phone_that_has_declined_an_address_twice_does_not_get_it_again_by_a_wish() -> None:
    record = correct()
    seen(ack(55, 4, 5, D, FIRM), Sight(55.1, 4, "declined", 5, D), ack(62, 5, 5, D, FIRM)._replace(named=D),
         Sight(63, 5, "declined", 5, D), ack(79, 5, 5, D, FIRM)._replace(named=D, afresh=True))(record)
    assert fails("dhcp.declined_rests", record)


@pytest.mark.parametrize("kind, came_from, stood_s, deauths, excused", [
    ("Sleeper", 8, 0.4, [42], True), ("Phone", 8, 0.4, [42], False), ("Sleeper", 8, 0.6, [42], False),
    ("Sleeper", 8, 0.4, [40.5], False), ("Sleeper", 8, 0.4, [51], False), ("Sleeper", 8, 0.4, [42, 45], False),
    ("Sleeper", 10, 0.4, [51], True), ("Sleeper", 10, 0.4, [61], False), ("Sleeper", 10, 5, [55], False)])
def test_a_sleeper_is_thrown_off_once_and_only_while_its_place_is_in_doubt(
        kind: str, came_from: int, stood_s: float, deauths: list[float], excused: bool) -> None:
    record = correct()
    record.kinds = ["Phone"] * 4 + [kind]
    seen(Sight(40 - stood_s, 4, "associated", came_from), ack(40.01 - stood_s, 4, came_from, D, FIRM),
         Sight(39.9, 4, "left", came_from), Sight(40, 4, "associated", 7),
         *(Sight(t, 4, "deauth", 7, D) for t in deauths))(record)
    assert fails("address_kept.not_refused", record) != excused


@pytest.mark.parametrize("disk, t, beyond, excused", [
    ("restored", 61, 5, True), ("restored", 61, 8, False), ("restored", 70, 8, False), ("kept", 61, 5, False)])
def test_a_prefix_from_a_backup_outlasts_its_lease_only_by_the_downtime(disk: str, t: int, beyond: int,
                                                                        excused: bool) -> None:
    record = correct()
    record.faults += [Fault(55, "cut", 10, 11), Fault(56, "stop", 11), Fault(60, "start", 11, disk=disk)]
    seen(Sight(t, 1, "advertised", 11, B, 42 + FIRM - t + beyond))(record)
    assert fails("lease_known.in_table", record) != excused


def moving(habit: str, away: list[int], *outages: tuple[float, float], port: int = 9) -> Record:
    """The first border's provider has those outages, and a flow of its leaves by the other in those seconds."""
    record = harbour()
    record.faults[12:] = [Fault(t, what, 0) for outage in outages
                          for t, what in zip(outage, ["unplug", "plug"])]
    record.flows = [flow(habit, 0, 4, 0, range(23, 100))]
    record.flows[0].up = [sent._replace(at=11, source="192.0.2.111:9") if sent.t in away
                          else sent._replace(source=f"192.0.2.100:{port}") if sent.t > min(away) else sent
                          for sent in record.flows[0].up]
    return record


@pytest.mark.parametrize("record, excused", [
    (moving("call", [*range(41, 55)], (40, 50)), True),
    (moving("call", [*range(39, 55)], (40, 50)), False),
    (moving("call", [*range(41, 57)], (40, 50)), False),
    (moving("call", [*range(41, 51), 54], (40, 50)), False),
    (moving("call", [*range(41, 51)], (40, 50), port=10), False),
    (moving("call", [*range(41, 100)], (40, 69)), False),
    (moving("call", [*range(41, 100)], (40, 71)), True),
    (moving("chat", [45], (40, 50)), False)])
def test_only_a_datagram_flow_moves_while_its_border_is_lost_and_it_goes_back(record: Record,
                                                                              excused: bool) -> None:
    assert fails("connection_kept.public_address", record) != excused


@pytest.mark.parametrize("habit, progress, ended, excused", [
    ("chat", False, 71, True), ("chat", False, 69, False), ("chat", True, 71, False),
    ("call", False, 71, False)])
def test_two_outages_count_as_one_for_tcp_that_made_no_progress_between(habit: str, progress: bool, ended: int,
                                                                        excused: bool) -> None:
    record = moving(habit, [0], (40, 55), (60, 80))
    record.flows = [flow(habit, 0, 4, 0, range(23, ended), range(60 if progress else 40, ended))]
    record.flows[0].ending = "ECONNRESET"
    assert fails("connection_kept.not_ended", record) != excused


@pytest.mark.parametrize("lease_s, wait_s, reconnects, excused", [
    (99, 2.1, False, True), (99, 1.9, False, False), (98, 2.9, False, False), (87, 20, False, False),
    (76, 2.6, True, True), (76, 2.4, True, False), (76, 2.6, False, False),
    (74, 2.6, True, False), (83, 2.6, True, False)])
def test_a_slow_save_shortens_a_firm_lease_or_gives_its_time_left(lease_s: int, wait_s: float, reconnects: bool,
                                                                  excused: bool) -> None:
    record = correct()
    seen(Sight(60, 1, "left", 11), Sight(61, 1, "associated", 11, bound=not reconnects),
         ack(65, 1, 11, B, lease_s)._replace(asked_t=65 - wait_s))(record)
    assert fails("small_fragment.length", record) != excused
    assert fails("small_fragment.renews_firm", record) != excused


@pytest.mark.parametrize("lease_s, excused", [(20, True), (TENTATIVE - 1, False)])
def test_a_tentative_lease_that_is_renewed_slowly_is_still_promoted(lease_s: int, excused: bool) -> None:
    record = correct()
    seen(Sight(44, 4, "associated", 10), ack(45, 4, 10, D, TENTATIVE), Sight(70, 4, "left", 10),
         Sight(72, 4, "associated", 5, bound=False), ack(75, 4, 5, D, lease_s)._replace(asked_t=72))(record)
    assert fails("small_fragment.large_is_firm", record) != excused


@pytest.mark.parametrize("router, excused", [(10, True), (5, False)])
def test_a_tentative_lease_is_not_taken_for_the_time_left_of_a_firm_one(router: int, excused: bool) -> None:
    """The firm one is unknown beyond the cut, which lasts."""
    record = correct()
    record.faults.pop()
    seen(Sight(30.5, 4, "associated", 5), ack(31, 4, 5, D, FIRM), Sight(70, 4, "left", 5),
         Sight(77, 4, "associated", router, bound=False), ack(80, 4, router, D, TENTATIVE)._replace(asked_t=77),
         ack(105, 4, router, D, TENTATIVE))(record)
    assert fails("small_fragment.renews_firm", record) != excused


@pytest.mark.parametrize("cut, excused", [((5, 6), True), ((8, 9), False)])
def test_a_fault_excuses_a_tour_only_on_its_own_path(cut: tuple[int, int], excused: bool) -> None:
    record = promenade()
    record.links += [(5, 7), (8, 10)]
    record.faults.insert(-1, Fault(57.1, "cut", *cut))
    record.probes = [probe(t, sender, INTERNET, start, INTERNET) for t in (56, 58)
                     for sender, start in [(0, 4), (2, 6)]]
    record.probes[1::2] = [sent._replace(path=(6, 7, 5, 4, 3, 1, 0)) for sent in record.probes[1::2]]
    tour = Probe(57.2, 0, INTERNET, 4, INTERNET, path=(4, 3, 1, 0, 1, 3, 4, 5, 6), legs=(0, 3))
    record.probes.insert(2, tour)
    assert fails("roam_reached.internet", record) != excused
