"""Leases: that they are saved, known, kept, served, and firm when they should be."""

import itertools
import math

from ..holds import Hold
from ..record import Sight
from ..truth import ENDS, MERGE_S
from .inquiry import ASKING_S, FLIGHT_S, OFFERS, QUORUM, REST_S, SERVED_S, Inquiry, has_lost, met_rival

DECLINED_S = 600
PROMPT_S = 0.25  # A phone may have walked on before a later ACK.
TICK_S = 0.25  # in which routers count a lease's time


def check_answers(case: Inquiry) -> None:
    """Without tables, the checks that read them would pass unseen."""
    case.require("routers_ran.no_crash", not case.record.crashes, 0, " ".join(case.record.crashes))
    for router in range(case.record.routers) if case.record.tables else []:
        times = [0, *(table.t for table in case.record.tables if table.router == router), case.record.end]
        for before, after in itertools.pairwise(times):
            case.require("routers_ran.answer",
                         after - before < 5 or not case.truth.healthy(router, after - 5, after),
                         after, f"router {router} did not answer tidemeshctl")


def check_tables(case: Inquiry) -> None:
    for table in case.tables:
        rows = {(row.address, row.phone): row for row in table.leases if row.state in ("firm", "tentative")}
        for hold in case.holds.all:
            if not hold.start < table.t < table.until < hold.end - 1:
                continue
            if has_lost(case, hold, table.router, table.until + ASKING_S):
                continue
            ack, row = case.known(table.router, hold, table.t), rows.get((hold.address, hold.phone))
            if ack and table.until < ack.t + ack.lease_s - 1:
                died = any(epoch.fault.what in ENDS and epoch.fault.router == ack.router
                           for epoch in case.truth.during(ack.t, table.t))
                case.require("lease_saved.outlives_granter" if died else "lease_known.in_table",
                             row and row.remaining_s >= ack.t + ack.lease_s - table.until - 2, table.t,
                             f"{hold}, acknowledged at t={ack.t:.2f} by router {ack.router}, is "
                             f"{'cut short' if row else 'missing'}")
            stay = case.standing(hold, table.t - MERGE_S, table.until)
            if row and row.holder and stay and case.settled(table.router, stay.router, table.t) \
                    and case.truth.at(table.t).merged[table.router] <= table.t - MERGE_S \
                    and not case.hidden(hold, stay, table.t) \
                    and not (case.cloned(hold.phone, table.t) or case.cloned(hold.phone, table.until)):
                case.require("conflict_settled.location", row.here == (table.router == stay.router), table.t,
                             f"{hold} is at router {stay.router}; router {table.router} says here={row.here}")


def check_grants(case: Inquiry) -> None:
    for hold in case.holds.all:
        ack = hold.acks[0]
        taken = [rival for rival in hold.rivals if rival.start < ack.t and case.known(ack.router, rival, ack.t)
                 and not case.lost(rival, ack.t + ASKING_S)]
        case.require("lease_saved.no_second_grant", not taken, ack.t,
                     f"router {ack.router} granted {hold} the address of {[rival.phone for rival in taken]}")


def check_declines(case: Inquiry) -> None:
    for declined in case.holds.all:
        decline = declined.ending
        if not decline or decline.saw != "declined" \
                or not case.truth.healthy(decline.router, decline.t, decline.t + FLIGHT_S):
            continue
        rest = decline._replace(lease_s=min(DECLINED_S, case.record.lease_s))
        later = [hold for hold in case.holds.on[decline.address] if hold.end > decline.t]
        # A phone that was given it across a split may ask for it again.
        apart = {hold.phone for hold in later
                 if not case.truth.must_know(hold.acks[0].router, rest, hold.start)}
        early = [hold for hold in later if hold.phone not in apart]
        case.require("dhcp.declined_rests", not early, decline.t,
                     f"{declined} declined, and it went to phones {[hold.phone for hold in early]}")


def recognisable(case: Inquiry, hold: Hold, grant: Sight) -> bool:
    """A DISCOVER or a solicitation names no address. So the phone can only be given another where its lease is
    unknown, or where all that routers know is that it last asked for that other one."""
    # After a power cut, a claim from a disk that beats its own may or may not have run out.
    if case.truth.went_dark(hold.acks[-1].t, grant.t) and case.lost(hold, grant.t):
        return False
    # A phone that is told of its earlier prefix again, while that is valid, has both.
    if grant.saw == "advertised" and any(
            own.address == grant.address and own.start < hold.start
            and grant.t < own.acks[-1].t + own.acks[-1].lease_s for own in case.holds.of[hold.phone]):
        return False
    return bool(case.known(grant.router, hold, hold.end)) and not any(
        (late.saw, late.phone, late.address) == ("unheard", hold.phone, grant.address)
        and hold.acks[-1].t < min(late.t, grant.asked_t) and late.t < grant.t for late in case.holds.unheard)


def lost_another(case: Inquiry, hold: Hold, deauth: Sight) -> bool:
    """It may be thrown off as another of its claims is revoked. So it may for an address that it lost before,
    by a router that was cut off, or that is starting and has had the revocation from a disk."""
    t = deauth.t
    since = t - case.record.lease_s if case.truth.healthy(deauth.router, t, t) else -math.inf
    return any(phone == hold.phone and address != hold.address and abs(t - revoked) < ASKING_S
               for (address, phone), revoked in case.revoked.items()) or any(
        own.refused and since < own.end <= hold.start for own in case.holds.of[hold.phone])


def only_woken(case: Inquiry, hold: Hold, refusal: Sight) -> bool:
    """A silent phone with a rival is thrown off to make it ask, if its router cannot be sure of its lease."""
    ack = case.known(refusal.router, hold, refusal.t)
    return refusal.saw == "deauth" and (not ack or hold.kind == "Sleeper" and (
        case.truth.went_dark(ack.t, refusal.t) or ack.t > ack.asked_t + PROMPT_S))


def check_endings(case: Inquiry) -> None:
    for hold in case.holds.all:
        refusals = [sight for sight in case.holds.sights[hold.phone] if sight.saw == "deauth"
                    and hold.start < sight.t < hold.end and not lost_another(case, hold, sight)]
        if hold.ending and hold.refused and (hold.ending.saw == "nak" or recognisable(case, hold, hold.ending)):
            refusals.append(hold.ending)
        case.require("address_kept.not_refused",
                     not refusals or met_rival(case, hold, refusals[0].router, refusals[0].t),
                     refusals[0].t if refusals else 0, f"{hold} was turned away with no rival")
        lost = case.lost(hold) or case.revoked.get((hold.address, hold.phone), math.inf) < hold.end + FLIGHT_S
        if case.record.tables and not all(only_woken(case, hold, refusal) for refusal in refusals):
            case.require("conflict_settled.not_silent", lost, refusals[0].t,
                         f"{hold} was turned away, and no router named it a loser")
        if hold.ending and not has_lost(case, hold, hold.acks[-1].router, hold.end + ASKING_S):
            half = hold.end - hold.acks[-1].lease_s / 2
            stay = case.standing(hold, half, hold.end - FLIGHT_S)
            served = stay and case.truth.healthy(stay.router, half, hold.end)
            case.require("address_kept.renewed", not (served and hold.ending.saw == "expired"), hold.end,
                         f"{hold} lapsed at a healthy router")


def still_firm(case: Inquiry, hold: Hold, ack: Sight) -> bool:
    """What was firm in this fragment still is, whatever the phone has been told across a split."""
    def stands(own: Hold) -> bool:
        revoked = own.ending and own.ending.saw == "nak" and case.truth.must_know(
            ack.router, own.ending._replace(lease_s=case.record.lease_s), ack.t)
        return own is hold or own.refused and not revoked

    told = [old for own in case.holds.of[hold.phone] if stands(own) for old in own.acks]
    firm = [old for old in told + case.holds.unheard if old.lease_s > case.tentative_s
            and (old.phone, old.address) == (hold.phone, hold.address) and old.t < ack.t < old.t + old.lease_s]
    # A lease may have come sooner than it had to.
    last = [table.leases for table in case.record.tables if table.router == ack.router
            and ack.t - 2 * ASKING_S < table.until < ack.t][-1:]
    listed = any(row[:3] == (hold.address, hold.phone, "firm") for leases in last for row in leases)
    return any(listed or case.truth.must_know(router, old, ack.t)
               for old in firm for router in case.truth.at(ack.t).fragment[ack.router])


def may_have_ended(case: Inquiry, old: Sight, ack: Sight) -> bool:
    """A DISCOVER does not show that the old lease still runs. If it does not, the new one may not be firm."""
    return ack.afresh and (case.truth.went_dark(old.t, ack.t) or old.t + old.lease_s < ack.t + TICK_S)


def check_kinds(case: Inquiry) -> None:
    for hold in (hold for hold in case.holds.all if hold.by_dhcp):
        for before, ack in itertools.pairwise([None, *hold.acks]):
            assert ack
            what = f"router {ack.router} gave {hold} {ack.lease_s} s"
            case.require("small_fragment.length", ack.lease_s in (case.record.lease_s, case.tentative_s), ack.t,
                         what)
            began = ack.asked_t
            if case.small(ack.router, began, ack.t + FLIGHT_S):
                if not (before and case.firm(before)):
                    case.require("small_fragment.no_new_firm",
                                 not case.firm(ack) or still_firm(case, hold, ack), ack.t, what)
                elif any(case.firm(old) and case.truth.must_know(ack.router, old, ack.t) for old in hold.acks
                         if old.t < ack.t and not may_have_ended(case, old, ack)):
                    case.require("small_fragment.renews_firm", case.firm(ack), ack.t, what)
            elif sum(case.settled(ack.router, other, began) and case.settled(ack.router, other, ack.t)
                     for other in case.truth.at(began).fragment[ack.router]) >= QUORUM:
                case.require("small_fragment.large_is_firm", case.firm(ack), ack.t, what)


def check_service(case: Inquiry) -> None:
    """A phone that keeps asking one healthy router is answered, unless that router's pool may be full."""
    for phone, sights in case.holds.sights.items():
        for asking, run in itertools.groupby(sights, lambda sight: sight.saw == "asked"):
            asks = list(run)
            first = next((ask for ask in asks if ask.t >= asks[-1].t - SERVED_S - FLIGHT_S), asks[0])
            last = asks[-1]
            if not asking or last.router < 0 or not case.truth.healthy(last.router, first.t, last.t):
                continue
            hold = case.holds.hold(phone, last.t)
            has_one = hold and case.known(last.router, hold, first.t) and not case.lost(hold, last.t)
            full = not has_one and last.t - first.t >= SERVED_S and case.record.pool_size - OFFERS <= len(
                {row.address for table in case.record.tables if table.router == last.router
                 and first.t - REST_S <= table.t <= last.t for row in table.leases})
            case.require("small_fragment.served", last.t - first.t < SERVED_S or full, first.t,
                         f"phone {phone} ({last.address}) asked router {last.router} until t={last.t:.2f}")
