"""Packets: that those which are owed arrive, that none loops, and that connections last."""

import bisect
import itertools
from collections import Counter

from ..holds import Hold, Stay
from ..record import INTERNET, Fault, Packet, Probe
from ..truth import CATCH_UP_S, MERGE_S, UPSTREAM
from ..ways import lies_on
from .inquiry import COUNTED, FLIGHT_S, ROAM_S, Inquiry, during

CROSSING_S = 0.1  # Kernels forward a probe at once, and it counts where it comes out however late it is read.
JAMMED_OUTAGE = 3  # probes in a row. The radio's queue drops some until the pace has found its rate.
UPSTREAM_S = 8 * 0.15  # the answers that restore a default route


def owed(case: Inquiry, phone: int, t: float) -> bool:
    """Whether the phone has stood long enough, with an address that is its own."""
    hold = case.holds.hold(phone, t)
    stay = hold and case.standing(hold, t - ROAM_S, t + CROSSING_S)
    if not hold or not stay or case.cloned(phone, t) or nameless(case, hold, stay, t) \
            or case.awaits_recall(hold, stay, t):
        return False
    if case.has_lost(hold, stay.router, t) or case.shares_credit(hold, stay.router, t):
        return False
    # A link is noted as mended just after it has begun to work.
    merging = t < case.truth.at(t + CROSSING_S).merged[stay.router] + MERGE_S \
        or case.just_merged(stay.router, t)
    return not (merging and placed_across(case, hold, stay, t) or in_dispute(case, hold, stay, t))


def in_dispute(case: Inquiry, hold: Hold, stay: Stay, t: float) -> bool:
    """A conflict that the phone may lose has 10 s to be settled, from when it arose at the phone's router."""
    epoch = case.truth.at(t + CROSSING_S)
    if not (betters := case.betters(hold, stay.router, t)):
        return case.placed_twice(hold, stay.router, t)
    arose = max(hold.start, epoch.merged[stay.router], epoch.woke[stay.router],
                *(min(claim.t for claim in betters if claim.phone == rival.phone) for rival in betters))
    return t < (arose if case.known(stay.router, hold, t) else max(arose, stay.start)) + MERGE_S


def nameless(case: Inquiry, hold: Hold, stay: Stay, t: float) -> bool:
    """Its router has started where nobody needed to know the lease, and the phone has sent nothing since."""
    awake = case.truth.at(t).woke[stay.router] + CATCH_UP_S
    ack = case.known(stay.router, hold, t)
    # The router may have learnt of the lease only a moment ago, by renewing or advertising it.
    if ack and t < ack.t + FLIGHT_S:
        ack = case.known(stay.router, hold, ack.t - CROSSING_S)
    return stay.online < awake and not ack \
        and not any(awake <= sent <= t - ROAM_S for sent in case.sent[hold.phone])


def placed_across(case: Inquiry, hold: Hold, stay: Stay, t: float) -> bool:
    """Lately the phone was across a split from here, so there is a conflict over where it is.

    A roam in the 2 s before the split counts, since the old router may not have heard of it.
    """
    since = t - case.record.lease_s - MERGE_S
    places = {old.router for old in case.visits(hold.phone) if since < old.end <= t
              and any(old.router not in epoch.fragment[stay.router]
                      for epoch in case.truth.during(old.end, old.end + ROAM_S))}
    return any(t < case.truth.joined(stay.router, place, case.truth.index(t)) for place in places)


def may_send(case: Inquiry, probe: Probe) -> bool:
    return probe.source == INTERNET or owed(case, probe.source, probe.t)


def exits(case: Inquiry, router: int, t: float) -> list[int]:
    """The uplinks through which the router must be able to reach the internet."""
    def plugged(uplink: int) -> bool:
        changes = [fault for fault in case.upstream_faults if fault.router == uplink and fault.t < t + FLIGHT_S]
        return not changes or changes[-1].what == "plug" and changes[-1].t + UPSTREAM_S + ROAM_S <= t

    return [uplink for uplink in case.record.uplinks if plugged(uplink) and case.joined(router, uplink, t)]


def blows(case: Inquiry, start: int, goal: int, t: float, probe: Probe | None = None) -> list[Fault]:
    """The faults that restart the deadline between two routers: those that hit their path.

    Routes may just have turned a packet off the usual path, so the one that the probe took counts too.
    """
    taken = probe.path if probe else ()
    faults = case.record.faults
    first, last = (bisect.bisect(faults, at, key=lambda fault: fault.t) for at in (t - ROAM_S, t + FLIGHT_S))
    return [fault for fault in faults[first:last] if (goal == INTERNET or fault.what not in UPSTREAM)
            and (lies_on(taken, fault) or probe and taken and case.ways.unseen_beside(probe, fault)
                 or any(case.ways.hit(router, goal, fault) for router in (start, *taken[-1:])))]


def jammed(case: Inquiry, t: float) -> bool:
    return any(start - CROSSING_S < t < end + CROSSING_S for start, end in case.record.jams)


def check_reach(case: Inquiry) -> None:
    missed: Counter[tuple[int, int]] = Counter()  # in a row, by each phone at one router or on its way out
    outages: dict[tuple[int, int, bool], float] = {}  # since when each has lost every probe, with no excuse
    for number, probe in enumerate(case.record.probes):
        t, start, goal = probe.t, probe.start, probe.goal
        phone = probe.source if goal == INTERNET else probe.target
        since = t if probe.forbidden else outages.pop((phone, goal, probe.ipv6), t)
        if number % COUNTED and probe.arrived and not jammed(case, t):
            continue
        if probe.forbidden or t > case.record.end - FLIGHT_S or not may_send(case, probe):
            continue
        if not (exits(case, start, t) if goal == INTERNET
                else owed(case, probe.target, t) and case.joined(start, goal, t)):
            continue
        hits = blows(case, start, goal, t, probe)
        if not hits and jammed(case, t):
            missed[phone, goal] = 0 if probe.at >= 0 else missed[phone, goal] + 1
            case.require("roam_reached.full_links", missed[phone, goal] < JAMMED_OUTAGE, t,
                         "" if probe.arrived else describe(case, probe), (phone, goal))
        elif all(fault.what == "stop" for fault in hits):
            check = ("restart.drained" if hits else "roam_reached.internet" if goal == INTERNET
                     else "roam_reached.probe")
            case.require(check, probe.arrived, t, "" if probe.arrived else describe(case, probe),
                         (phone, goal), t - since)
            if not probe.arrived:
                outages[phone, goal, probe.ipv6] = since


def check_relaunches(case: Inquiry) -> None:
    """The phones that stand at a router lose no packet while its daemon restarts."""
    for relaunch in case.record.relaunches:
        for probe in during(case.record.probes, relaunch.t, relaunch.until + CATCH_UP_S):
            outward = probe.goal == INTERNET
            phone, router = (probe.source, probe.start) if outward else (probe.target, probe.goal)
            if router != relaunch.router or probe.forbidden or not owed(case, phone, relaunch.t - FLIGHT_S):
                continue
            hold = case.holds.hold(phone, relaunch.t - FLIGHT_S)
            if hold and case.standing(hold, relaunch.t - ROAM_S, probe.t + CROSSING_S) \
                    and not case.cloned(phone, probe.t) and not case.betters(hold, router, relaunch.t) \
                    and (outward or probe.start != router and may_send(case, probe)):
                case.require("restart.graceful", probe.arrived, probe.t,
                             "" if probe.arrived else describe(case, probe), (phone, relaunch))


def check_taker(case: Inquiry, hold: Hold | None, sent: Probe | Packet) -> None:
    """No other station is handed a phone's packet by a router that knows its lease, unless it may have won."""
    router, t = sent.taken_at, sent.t
    if hold and t < hold.end - 1 and case.known(router, hold, t - FLIGHT_S) \
            and case.known(router, hold, t + FLIGHT_S):
        case.require("address_kept.packets",
                     any(claim.phone == sent.taker for claim in case.betters(hold, router, t)), t,
                     f"router {router} handed a packet for {hold} to phone {sent.taker}")


def check_takers(case: Inquiry) -> None:
    case.verdict.checked["address_kept.packets"] += len(case.record.probes)
    for probe in (probe for probe in case.record.probes if probe.taker >= 0):
        check_taker(case, case.holds.hold(probe.target, probe.t), probe)


def describe(case: Inquiry, probe: Probe) -> str:
    source, target = (case.holds.hold(phone, probe.t) or "the internet"
                      for phone in (probe.source, probe.target))
    place = "" if probe.goal == INTERNET else f" at router {probe.goal}"
    return (f"{target}{place} missed an IPv{6 if probe.ipv6 else 4} packet from {source} at router "
            f"{probe.start}, which went by {list(probe.path[:8])}")


def check_calls(case: Inquiry) -> None:
    def open_both_ways(phone: int, t: float) -> bool:
        stay = case.holds.stay(phone, t)
        return bool(stay and owed(case, phone, t) and not blows(case, stay.router, INTERNET, t) and any(
            not blows(case, uplink, stay.router, t) for uplink in exits(case, stay.router, t)))

    for call in case.record.calls:
        # Every SYN may have met an outage. If not, the silence is judged below.
        unopened = not call.echoes and "timed out" in call.error
        case.require("connections.unbroken", unopened or not call.error, call.until,
                     f"phone {call.phone}: {call.error}")
        began = ended = call.t  # of the last long silence
        for silent, heard in itertools.pairwise([call.t, *call.echoes, call.until]):
            # One end's retry may bring an echo while the other still waits out the same outage.
            began = began if silent < ended + FLIGHT_S else silent
            ended = heard if heard - silent > ROAM_S else ended
            since = heard
            while heard - silent > ROAM_S and since > silent and open_both_ways(call.phone, since - FLIGHT_S):
                since = max(since - FLIGHT_S, silent)
            # Each end waits about as long again as it has waited already, before it retries.
            overdue_s = heard - since - (2 * (since - began) + ROAM_S + 1)
            case.require("connections.resume", overdue_s <= 0, heard,
                         f"phone {call.phone} had no echo from t={silent:.2f}, and a way from t={since:.2f}",
                         overdue_s=overdue_s if heard == call.until else 0)


def check_loops(case: Inquiry) -> None:
    """Packets for one address that keep dying of age, with no gap of three probes, are in one loop."""
    case.verdict.checked["no_long_loop.hops"] += len(case.record.probes)
    latest: dict[str, tuple[float, float]] = {}
    for loop in case.record.loops:
        first, last = latest.get(loop.address, (loop.t, loop.t))
        first = first if loop.t - last < 0.7 else loop.t
        latest[loop.address] = first, loop.t
        case.require("no_long_loop.hops", loop.t - first <= 1, first,
                     f"packets for {loop.address} looped at router {loop.router}", overdue_s=loop.t - first - 1)
