"""Leases: that each address is granted once, and that they are kept, served, and firm when they should be."""

import itertools

from ..claims import ROUNDING_S
from ..holds import Hold, Stay
from ..kinds import AWAKE_S
from ..record import Fault, Record, Sight
from ..share import in_doubt, long_gone, share_of, steward_of
from ..truth import ENDS, MERGE_S
from .inquiry import ASKING_S, FLIGHT_S, ROAM_S, Inquiry
from .reach import nameless

CLEARING_S = 0.15  # for a slow router's command to reach the access point
DECLINED_S = 600
SERVED_S = 6  # of the router's healthy time
PROMISED_S = 10  # the manual's limit, which holds where routers are slow or starting
REST_S = 10  # before an ended lease's address is used again
LONG_REST_S = 180  # of one that ran out, while a router that may have renewed it is unheard
CLOCK_WRITTEN_S = 60  # by an idle router
OFFERS = 3  # addresses that may be set aside, which no table shows
ROOMY = 5  # addresses for each row of a table
SIDE = 6  # routers, whose share of a roomy pool is ample


def is_new(case: Inquiry, ack: Sight) -> bool:
    """The phone had no claim on the address, as far as any router could tell."""
    # The phone may have begun this exchange across a split, and walked on before that ACK.
    return not case.claims.had_one(ack.address, ack.phone, ack.asked_t if ack.saw == "ack" else ack.t) and all(
        ack.router in case.truth.at(claim.t).fragment[claim.router]
        for claim in case.claims.of(ack.address, ack.phone, ack.t) if claim.t >= ack.asked_t > 0)


def brought(case: Inquiry, ack: Sight) -> bool:
    """The phone named the address, or has just sent from it, as one with a lease from across a split does."""
    return ack.named == ack.address or any(probe.source == ack.phone and ack.t - MERGE_S < probe.t < ack.t
                                           for probe in case.borrowed[ack.address])


def on_trust(case: Inquiry, ack: Sight, start: float, end: float) -> bool:
    """The phone named the address and got it tentatively, while its steward may have been changing."""
    fragments = {epoch.fragment[ack.router] for epoch in case.truth.during(start - MERGE_S, end + FLIGHT_S)}
    # A record from the lab has no seats, so there any change counts.
    changes = {steward_of(case.record, fragment, ack.address) if case.record.hardware else fragment
               for fragment in fragments}
    return (brought(case, ack) or ack.saw != "ack") and not case.firm(ack) and len(changes) > 1


def roomy(case: Inquiry, ack: Sight) -> bool:
    most = max((len(table.leases) for table in case.readings(ack.router, ack.t - MERGE_S, ack.t)), default=0)
    return 0 < most * ROOMY <= case.record.pool_size


def handed_out(case: Inquiry, ack: Sight) -> bool:
    """The router chose the address, and its fragment had too many free to need those of absent routers."""
    if ack.saw != "ack" or brought(case, ack) or not is_new(case, ack):
        return False
    began = case.holds.stay(ack.phone, ack.asked_t)
    if began and began.router not in case.truth.at(ack.asked_t).fragment[ack.router]:
        return False  # The offer may be from across a split.
    return roomy(case, ack) and all(
        len(epoch.fragment[ack.router]) >= SIDE for epoch in case.truth.during(ack.asked_t, ack.t))


def thrown_out(case: Inquiry, hold: Hold, t: float) -> bool:
    """The phone lost a conflict and was deauthenticated. It may have left before any NAK."""
    return any(sight.saw == "deauth" and hold.acks_before(t)[-1].t < sight.t < t
               and case.has_lost(hold, sight.router, sight.t) for sight in case.holds.sights[hold.phone])


def check_grants(case: Inquiry) -> None:
    for hold in case.holds.all:
        for ack in hold.acks:
            taken = [rival for rival in hold.rivals
                     if rival.start < ack.t < rival.end and case.known(ack.router, rival, ack.t)
                     and not thrown_out(case, rival, ack.t)]
            may_win = not is_new(case, ack) and (
                any(own.may_be_firm for own in case.claims.of(hold.address, hold.phone, ack.t))
                or not any(case.known_firm(ack.router, rival, ack.t) for rival in taken))
            case.require("lease_saved.no_second_grant", not taken or may_win, ack.t,
                         f"router {ack.router} gave {hold} the address of {[rival.phone for rival in taken]}")
    case.verdict.checked.update({"lease_saved.granted_once": len(case.holds.all),
                                 "lease_saved.own_share": sum(handed_out(case, hold.acks[0])
                                                              for hold in case.holds.all)})
    for first, second in case.holds.duplicates:
        check_double(case, first, second)


def check_double(case: Inquiry, first: Hold, second: Hold) -> None:
    one, two = first.acks[0], second.acks[0]
    if not is_new(case, two):
        return
    what = f"router {one.router} gave out {first}, and router {two.router} gave it to phone {two.phone}"
    case.require("lease_saved.granted_once", not any(
        case.truth.one_fragment(ack, two) and not any(on_trust(case, each, ack.t, two.t) for each in (ack, two))
        for ack in first.acks_before(two.t)), two.t, what)
    if two.t < one.t + one.lease_s and handed_out(case, one) and handed_out(case, two):
        case.require("lease_saved.own_share", False, two.t, f"{what}, though both had addresses of their own")


def in_use(case: Inquiry, ack: Sight) -> bool:
    """The phone asked by INIT-REBOOT or a renewal, or still has a claim, as when it missed the ACK to one."""
    ended = all(claim.ending and not claim.revivals and case.truth.must_know(
        ack.router, claim.ending._replace(lease_s=DECLINED_S), ack.asked_t)
        for claim in case.claims.of(ack.address, ack.phone, ack.t))
    return (ack.named == ack.address and not ack.afresh) or not (ended or is_new(case, ack))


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
        early = [hold for hold in later if hold.phone not in apart
                 and (hold.phone == declined.phone or not in_use(case, hold.acks[0]))]
        case.require("dhcp.declined_rests", not early, decline.t,
                     f"{declined} declined, and it went to phones {[hold.phone for hold in early]}")


def recognisable(case: Inquiry, hold: Hold, grant: Sight) -> bool:
    """A DISCOVER or a solicitation names no address. So the phone can only be given another where its lease is
    unknown, or where all that routers know is that it last asked for that other one."""
    ack = case.known(grant.router, hold, hold.end)
    # A phone that is told of its earlier prefix again, while that is valid, has both.
    return ack is not None and not any(grant.t < claim.until if grant.saw == "advertised" else ack.t < claim.t
                                       for claim in case.claims.of(grant.address, hold.phone, grant.t))


def place_in_doubt(case: Inquiry, phone: int, stay: Stay, t: float) -> bool:
    """It came too soon after another router saw it for the two to say which was later, or that one is lost."""
    def in_reach(router: int, start: float) -> list[bool]:
        return [router in epoch.fragment[stay.router] for epoch in case.truth.during(start, t + FLIGHT_S)]

    def ties(old: Stay) -> bool:
        # A router that has started since has only a list, which gives whole seconds.
        listed = any(fault.what == "start" and fault.router in (old.router, stay.router)
                     and old.start < fault.t + FLIGHT_S and fault.t < t for fault in case.record.faults)
        error = ROAM_S if listed or case.slow(stay.start, t) else FLIGHT_S
        return (t < stay.start + MERGE_S or not all(in_reach(old.router, t - MERGE_S))) and any(
            sight.saw in ("associated", "ack") and sight.router == old.router
            and stay.start - error < sight.t <= stay.start for sight in case.holds.sights[phone])

    def is_lost(old: Stay) -> bool:
        return any(in_reach(old.router, t - MERGE_S)) and not all(in_reach(old.router, t - ROAM_S))

    return any(ties(old) or is_lost(old) for old in case.holds.stays[phone]
               if old.router != stay.router and stay.start - case.record.lease_s < old.end <= stay.start)


def asked_where_it_is(case: Inquiry, hold: Hold, stay: Stay, t: float) -> bool:
    """A sleeper can say where it is, and which address it uses, only by associating again."""
    sights = [sight for sight in case.holds.sights[hold.phone] if sight.t < t]
    # It is asked once: the next association is the answer.
    if hold.kind != "Sleeper" or any(sight.saw == "deauth" and sight.t > t - MERGE_S for sight in sights):
        return False
    awake = any(sight.saw in ("associated", "ack") and sight.t > t - AWAKE_S for sight in sights)
    other_lost = any(old.address != hold.address and old.start < t < old.acks[-1].t + old.acks[-1].lease_s
                     and case.named_loser(old, t + ASKING_S) for old in case.holds.of[hold.phone])
    return not awake and (place_in_doubt(case, hold.phone, stay, t) or other_lost)


def may_be_thrown_off(case: Inquiry, hold: Hold, deauth: Sight) -> bool:
    t, router = deauth.t, deauth.router
    stays = [stay for stay in case.holds.stays[hold.phone] if stay.router == router and stay.start <= t]
    # A loser may have its new address before the command to throw it off has reached the access point.
    lost = any(old.refused and old.end <= t < old.end + CLEARING_S and case.has_lost(old, router, old.end)
               for old in case.holds.of[hold.phone])
    # A stray packet may be all that a router which started without the lease has seen of the phone.
    strayed = bool(stays) and nameless(case, hold, stays[-1], t) and any(
        probe.source == hold.phone and stays[-1].start < probe.t < t
        for probes in case.borrowed.values() for probe in probes)
    # A station that has gone silent may only be asleep.
    return lost or strayed or case.cloned(hold.phone, t) \
        or case.orders.may_be_banned(hold.phone, router, t, t) \
        or case.shares_credit(hold, router, t, case.record.lease_s) \
        or bool(stays) and asked_where_it_is(case, hold, stays[-1], t)


def check_endings(case: Inquiry) -> None:
    for hold in case.holds.all:
        refusals = [sight for sight in case.holds.sights[hold.phone] if sight.saw == "deauth"
                    and hold.start < sight.t < hold.end and not may_be_thrown_off(case, hold, sight)]
        if hold.ending and hold.refused and (hold.ending.saw == "nak" or recognisable(case, hold, hold.ending)):
            refusals.append(hold.ending)
        case.verdict.checked["address_kept.not_refused"] += not refusals
        for refusal in refusals:
            check_refusal(case, hold, refusal)
        if hold.ending and not case.has_lost(hold, hold.acks[-1].router, hold.end):
            half = hold.end - hold.acks[-1].lease_s / 2
            stay = case.standing(hold, half, hold.end - FLIGHT_S)
            served = stay and case.truth.healthy_s(stay.router, half, hold.end) >= SERVED_S \
                and not case.orders.may_be_banned(hold.phone, stay.router, hold.end - SERVED_S, hold.end) \
                and (hold.by_dhcp or not nameless(case, hold, stay, hold.end - SERVED_S))
            case.require("address_kept.renewed", not (served and hold.ending.saw == "expired"), hold.end,
                         f"{hold} lapsed at a healthy router")


def made_to_ask(case: Inquiry, hold: Hold, refusal: Sight) -> bool:
    """Two phones use the address in one fragment, which knows neither lease. So neither is a loser yet."""
    t, judge = refusal.t, refusal.router
    fragment = case.truth.at(t).fragment[judge]
    return refusal.saw == "deauth" and not case.known(judge, hold, t - ROAM_S) and any(
        rival.start < t < rival.end + ROAM_S and not case.known(judge, rival, t - ROAM_S)
        and any(stay.router in fragment and stay.start < t < stay.end + ROAM_S
                for stay in case.visits(rival.phone)) for rival in hold.rivals)


def check_refusal(case: Inquiry, hold: Hold, refusal: Sight) -> None:
    t, judge = refusal.t, refusal.router
    what = f"router {judge} turned {hold} away ({refusal.saw})"
    claims = case.rivals(hold, judge, t, margins=False)
    rivals = [claim for claim in claims if not case.has_yielded(claim, judge, t)]
    if claims and not case.known(judge, hold, t) \
            and not any(case.truth.one_fragment(ack, refusal) for ack in hold.acks_before(t)):
        case.require("address_kept.release_bars_none", rivals, t, f"{what} for a released lease", hold)
    else:
        case.require("address_kept.not_refused", rivals, t, f"{what} with no rival", hold)
    if rivals:
        case.require("conflict_settled.firm_wins", case.betters(hold, judge, t), t,
                     f"{what}, though its lease was firm and no rival's was", hold)
    if case.record.tables:
        case.require("conflict_settled.not_silent",
                     case.named_loser(hold, t + MERGE_S) or made_to_ask(case, hold, refusal), t,
                     f"{what}, and no router named it a loser", hold)
        # The router chooses another address when it makes its offer, and the ACK must agree with that.
        began = refusal.asked_t if refusal.saw == "ack" else t
        before, after = case.readings(judge, began - 2, began)[-1:], case.readings(judge, t, t + 2)[:1]
        wins = before and after and all(
            any(row.holder and row[:2] == (hold.address, hold.phone) for row in table.leases)
            for table in case.readings(judge, before[0].t, after[0].until))
        # A rival may come and go between two readings.
        beaten = any(began - ASKING_S < line.t < t + ASKING_S and found[::2] == (hold.address, hold.phone)
                     for line, found in case.logged)
        case.require("conflict_settled.one_keeps_it", not wins or beaten, t,
                     f"{what}, though it wins there", hold)


def check_naks(case: Inquiry) -> None:
    """A small fragment refuses only a claim that it holds as tentative, and that is so at the phone too."""
    for nak in (sight for sight in case.record.sights if sight.saw == "nak"):
        hold = next((hold for hold in case.holds.of[nak.phone] if hold.ending is nak), None)
        if not (hold.by_dhcp if hold else nak.named == nak.address) \
                or not case.small(nak.router, nak.asked_t, nak.t + FLIGHT_S):
            continue
        tentative = any(not own.may_be_firm and nak.t < own.lasts_until(nak.t) + ASKING_S
                        for own in case.claims.of(nak.address, nak.phone, nak.t))
        case.require("small_fragment.firm_not_revoked",
                     tentative and not (hold and case.firm(hold.acks[-1])), nak.t,
                     f"router {nak.router} sent phone {nak.phone} a NAK for {nak.address} among fewer than ten")


def still_firm(case: Inquiry, ack: Sight) -> bool:
    """A firm claim is a lease for as long as it runs, whatever the phone has heard since."""
    return any(own.may_be_firm and ack.t < own.lasts_until(ack.t) + ROUNDING_S
               for own in case.claims.of(ack.address, ack.phone, ack.t))


def check_kinds(case: Inquiry) -> None:
    for hold in (hold for hold in case.holds.all if hold.by_dhcp):
        for ack in hold.acks:
            what, began = f"router {ack.router} gave {hold} {ack.lease_s} s", ack.asked_t
            granted = case.grants(ack, case.record.lease_s) or case.grants(ack, case.tentative_s)
            case.require("small_fragment.length", granted or case.told_of(ack), ack.t, what)
            if any(case.firm(old) and old.t < ack.t and case.truth.must_know(ack.router, old, ack.t)
                   for old in hold.acks):
                case.require("small_fragment.renews_firm", case.may_be_firm(ack), ack.t, what)
            elif case.small(ack.router, began, ack.t + FLIGHT_S):
                case.require("small_fragment.no_new_firm", not case.firm(ack) or still_firm(case, ack), ack.t,
                             what)
            elif owed_firm(case, ack) and not case.told_of(ack) and not names_a_released_one(case, hold, ack):
                case.require("small_fragment.large_is_firm", case.firm(ack), ack.t, what)


def owed_firm(case: Inquiry, ack: Sight) -> bool:
    """The fragment is settled, has ten routers, and must include the one that hands out the address."""
    began, router = ack.asked_t, ack.router
    return case.among_ten(router, began, ack.t) and (
        case.truth.whole(began, ack.t + FLIGHT_S) or handed_out(case, ack) or owner_at_hand(case, ack))


def names_a_released_one(case: Inquiry, hold: Hold, ack: Sight) -> bool:
    """The phone asked for this very address, on which another's released claim still runs."""
    return ack is hold.acks[0] and brought(case, ack) and any(
        claim.phone != ack.phone and ack.asked_t < claim.lasts_until(ack.t) + ROUNDING_S and any(
            sight.saw == "released" and sight.address == ack.address and claim.t <= sight.t < ack.t
            for sight in case.holds.sights[claim.phone]) for claim in case.claims.on[ack.address])


def owner_at_hand(case: Inquiry, ack: Sight) -> bool:
    """The fragment has not changed for 10 s, and has the address's owner and all that have granted it. In a
    tight pool any absent router may have borrowed it."""
    truth, start, end = case.truth, ack.asked_t - MERGE_S, ack.t + FLIGHT_S
    fragment = truth.at(start).fragment[ack.router]
    return bool(case.record.hardware) and roomy(case, ack) \
        and all(epoch.fragment[ack.router] == fragment for epoch in truth.during(start, end)) \
        and all(claim.router in fragment for claim in case.claims.on[ack.address] if claim.t < end) \
        and ack.address in share_of(case.record, fragment, in_doubt(case.record, truth, start, end))


def may_be_barred(case: Inquiry, ask: Sight) -> bool:
    """A small fragment does not answer a request for a taken address. The phone goes on to DISCOVER."""
    return bool(ask.named) and not ask.afresh and not case.among_ten(ask.router, ask.t, ask.t) and any(
        claim.phone != ask.phone and claim.t < ask.t + ASKING_S < claim.lasts_until(ask.t) + REST_S
        for claim in case.claims.on[ask.named])


def check_service(case: Inquiry) -> None:
    """A phone that keeps asking one router is answered, unless that router's pool may be full."""
    def waiting(sight: Sight) -> bool:
        return sight.saw == "asked" and sight.router >= 0 and not may_be_barred(case, sight) \
            and not case.orders.may_be_banned(sight.phone, sight.router, sight.t, sight.t + FLIGHT_S)

    for phone, sights in case.holds.sights.items():
        for asks in ([*run] for asking, run in itertools.groupby(sights, waiting) if asking):
            first, last = asks[0], asks[-1]
            # A router that has just started may be the one that hands out the address.
            starting = any(epoch.woke[other] > first.t for epoch in case.truth.during(first.t, last.t)
                           for other in epoch.fragment[last.router] - {last.router})
            limit = PROMISED_S if starting or case.slow(first.t, last.t) else SERVED_S
            overdue_s = case.truth.healthy_s(last.router, first.t, last.t) - limit
            # A router that is off has no fragment, and so no share of the pool.
            heard = next((ask for ask in reversed(asks) if case.truth.at(ask.t).fragment[ask.router]), last)
            case.require("small_fragment.served", overdue_s < 0 or may_be_full(case, first, heard), first.t,
                         f"phone {phone} ({last.address}) asked router {last.router} until t={last.t:.2f}",
                         overdue_s=overdue_s)


def oldest_clock(record: Record, routers: frozenset[int], t: float) -> float:
    """A disk's clock resumes from its last write. Each ACK is one, and there is one every minute."""
    written = {sight.router: sight.t for sight in record.sights if sight.saw == "ack" and sight.t <= t}
    return max(t - CLOCK_WRITTEN_S, min((written[each] for each in routers & written.keys()), default=t))


def rest_began(record: Record, routers: frozenset[int], t: float) -> float:
    """For an address whose rest ends at that time. A rest stands still while all those routers are off."""
    off: dict[int, Fault] = {}
    outages = []
    for fault in (fault for fault in record.faults if fault.router in routers):
        if fault.what in ENDS:
            off[fault.router] = fault
        elif fault.what == "start":
            if off.keys() == routers:
                killed = frozenset(end.router for end in off.values() if end.what == "kill")
                stood = oldest_clock(record, killed, max(end.t for end in off.values()))
                outages.append((min(stood, t), min(fault.t, t)))
            off.pop(fault.router, None)
    began = t - REST_S
    for start, end in reversed(outages):
        if end > began:
            began -= end - start
    return began


def may_be_full(case: Inquiry, first: Sight, last: Sight) -> bool:
    hold = case.holds.hold(last.phone, last.t)
    if hold and case.known(last.router, hold, first.t) and not case.has_lost(hold, last.router, last.t):
        return False
    # No table lists an address that rests, and one may have begun to just before a merge.
    epoch = case.truth.at(last.t)
    since = rest_began(case.record, epoch.fragment[last.router], first.t)
    tables = case.readings(last.router, since, last.t) + [
        table for router in epoch.fragment[last.router]
        for table in case.readings(router, since, max(first.t, epoch.merged[last.router]))]
    # It leaves alone the addresses of routers that are out of reach, for 3 minutes.
    stayed = frozenset.intersection(*(each.fragment[last.router] or epoch.fragment[last.router]
                                      for each in case.truth.during(first.t, last.t)))
    gone = long_gone(case.truth, stayed | epoch.fragment[last.router], first.t, last.t)
    wiped = in_doubt(case.record, case.truth, first.t, last.t)
    taken = {row.address for table in tables for row in table.leases}
    lately = case.truth.during(max(first.t, last.t - PROMISED_S) - MERGE_S - ASKING_S, last.t)
    if any(len(each.fragment[last.router]) < case.record.routers for each in lately):
        taken |= {row.address for router in epoch.fragment[last.router]
                  for table in case.readings(router, since - LONG_REST_S, last.t)
                  for row in table.leases if row.state != "revoked"}
    return len(share_of(case.record, stayed | gone, wiped) - taken) <= OFFERS
