"""Connections through the borders' NAT. None of the manual's limits is excused."""

import bisect
import itertools

from ..record import Flow, Packet, public_address
from .inquiry import FLIGHT_S, ROAM_S, Inquiry, longest_spell
from .reach import CROSSING_S, check_taker, exits, owed

OPEN_S, BACK_S, KEPT_S, ENDED_S = 2, 5, 30, 40
VISIT_S = 2  # A shorter one across a split does not count as reach.
STEP_S = 0.1


def name(flow: Flow) -> str:
    return f"the {flow.habit} of phone {flow.phone} ({flow.address}) from t={flow.t:.2f}"


def open_borders(case: Inquiry, flow: Flow, t: float) -> list[int]:
    """Those to which the flow's phone must have a way. Its path is not traced, so any fault may have hit it."""
    stay, hold = case.holds.stay(flow.phone, t), case.holds.hold(flow.phone, t)
    first, last = (bisect.bisect(case.record.faults, at, key=lambda fault: fault.t)
                   for at in (t - ROAM_S, t + FLIGHT_S))
    if not stay or not hold or hold.address != flow.address or first < last or t > flow.until - FLIGHT_S:
        return []
    return exits(case, stay.router, t) if owed(case, flow.phone, t) else []


def in_reach(case: Inquiry, phone: int, border: int, t: float) -> bool:
    """Of the router where the phone stands, or last stood."""
    stays = case.holds.stays[phone]
    stay = stays[bisect.bisect(stays, t, key=lambda stay: stay.start) - 1]
    return border in case.truth.at(t).fragment[stay.router]


def is_lost(case: Inquiry, phone: int, border: int, t: float) -> bool:
    changes = [fault.what for fault in case.upstream_faults if fault.router == border and fault.t <= t]
    return changes[-1:] == ["unplug"] or not in_reach(case, phone, border, t)


def may_have_moved(case: Inquiry, flow: Flow, border: int, sent: Packet) -> bool:
    """A datagram flow may move while its border is lost, and stay for 5 s more unless it has gone back."""
    if flow.tcp or sent.at == border:
        return False
    home = max((other.t for other in flow.up if other.at == border and other.t < sent.t), default=flow.t)
    start, end = max(sent.t - BACK_S, home - ROAM_S), sent.t + CROSSING_S
    # A router that was apart from the border may not have heard of its return when the phone comes.
    if any(border not in epoch.fragment[sent.start] for epoch in case.truth.during(start, end)):
        return True
    changes = [start, *(fault.t for fault in case.record.faults),
               *(stay.start for stay in case.holds.stays[flow.phone])]
    return any(is_lost(case, flow.phone, border, t) for t in changes if start <= t <= end)


def forfeit(case: Inquiry, flow: Flow, answers: list[Packet]) -> float:
    """When its border lost power, or for 30 s had had no provider or been out of reach. Or else its end.

    For TCP only progress ends a loss, since its backoff may miss the time between two.
    """
    border = answers[0].start
    end = min((fault.t for fault in case.record.faults if fault[1:3] == ("forget", border)
               and flow.t - FLIGHT_S < fault.t < flow.until), default=flow.until)
    worked, failed = flow.t, flow.t - VISIT_S
    for t in itertools.takewhile(lambda t: t < end, itertools.count(flow.t, STEP_S)):
        if is_lost(case, flow.phone, border, t):
            failed = t
        elif t >= failed + VISIT_S and (not flow.tcp or any(failed < answer.t <= t for answer in answers)):
            worked = t
        if failed >= worked + KEPT_S:
            return t
    return end


def check_opening(case: Inquiry, flow: Flow, answered: float) -> None:
    """A phone chooses when it tries again, so the deadline is on its tries."""
    late = [sent.t for sent in flow.up if flow.t + OPEN_S - CROSSING_S <= sent.t < answered - FLIGHT_S
            and open_borders(case, flow, sent.t)]
    refused = answered == flow.until and flow.ending != "done" and open_borders(
        case, flow, flow.until - FLIGHT_S - CROSSING_S)
    case.require("connection_kept.opens", not late and not refused, flow.t,
                 f"{name(flow)} had no answer until t={answered:.2f}, and ended as {flow.ending}",
                 overdue_s=late[-1] - late[0] if late else 0)


def check_keeping(case: Inquiry, flow: Flow, answers: list[Packet]) -> None:
    answer, border, until = answers[0], answers[0].start, forfeit(case, flow, answers)
    public = next((sent.source for sent in flow.up if sent.at == border), "")
    moved = next((sent for sent in flow.up if answer.t < sent.t < until and sent.source not in ("", public)
                  and not may_have_moved(case, flow, border, sent)), None)
    case.require("connection_kept.public_address", not moved, moved.t if moved else 0,
                 f"{name(flow)} was {public}, and then sent {moved}")
    case.require("connection_kept.not_ended", flow.ending == "done" or until < flow.until, flow.until,
                 f"{name(flow)} by border {border} ended as {flow.ending}")
    lost = sorted(sent.t for sent in flow.up + flow.down if sent.lost and answer.t < sent.t < until
                  and border in open_borders(case, flow, sent.t))
    case.require("connection_kept.carried", not lost, lost[0] if lost else 0,
                 f"{name(flow)} by border {border} lost {len(lost)} packets that had a way",
                 overdue_s=longest_spell(lost))


def check_hangs(case: Inquiry, flow: Flow, answers: list[Packet]) -> None:
    """A hang runs from a lost packet to the last that is lost before an answer."""
    def could_be_told(t: float) -> bool:
        stay = case.holds.stay(flow.phone, t)
        return bool(stay and owed(case, flow.phone, t) and case.truth.healthy(stay.router, t - ROAM_S, t) and (
            exits(case, stay.router, t) or not in_reach(case, flow.phone, answers[0].start, t)))

    # A UDP flow can be told only in answer to a packet.
    end = flow.until - FLIGHT_S * (not flow.tcp)
    losses = sorted(sent.t for sent in flow.up + flow.down if sent.lost)
    for heard, next_heard in itertools.pairwise([*(answer.t for answer in answers), end]):
        if lost := losses[bisect.bisect(losses, heard):bisect.bisect(losses, next_heard)]:
            due = lost[0] + ENDED_S
            overdue_s = max((t - due for t in lost if t > due and could_be_told(t)), default=0)
            case.require("connection_kept.hang_ends", not overdue_s, lost[0],
                         f"{name(flow)} still hung at t={lost[-1]:.2f}", overdue_s=overdue_s)


def check_flows(case: Inquiry) -> None:
    for flow in case.record.flows:
        bare = [sent for sent in flow.up
                if sent.at >= 0 and sent.source.partition(":")[0] != public_address(sent.at)]
        case.require("guards.translated", not bare, flow.t, f"{name(flow)} sent {bare[:1]}")
        for sent in (sent for sent in flow.down if sent.taker >= 0):
            check_taker(case, case.holds.hold(flow.phone, flow.t), sent)
        if flow.habit == "questions":  # Each takes the best border. They are judged with the orders.
            continue
        case.require("connection_kept.intact", flow.ending != "corrupt", flow.until,
                     f"{name(flow)} read what was not sent")
        answers = [sent for sent in flow.down if sent.at >= 0 and not sent.closes and sent.t < flow.until]
        check_opening(case, flow, answers[0].t if answers else flow.until)
        if answers:
            check_keeping(case, flow, answers)
            check_hangs(case, flow, answers)
