"""When a run is void, and what that excuses: lateness, but no loss, wrong answer or lasting outage."""

from .checks.inquiry import Verdict
from .record import Record

MAX_LAG_S = 0.5
MAX_STALLS = 3  # A daemon that kept blocking on its own disk would look the same.
MAX_HELD_S = 2  # A start that the machine delays for longer counts as a stall.
MOST_LATENESS_S = 10  # Short enough for the calm after an act to show it.

# The checks that something happened in time, which a late machine can break.
DEADLINES = {
    "arp.answered", "clones.reported", "clones.settled", "conflict_settled.location",
    "conflict_settled.logged", "conflict_settled.loser_told", "conflict_settled.reported", "connections.resume",
    "connection_kept.carried", "connection_kept.hang_ends", "connection_kept.opens", "orders.free_gets_out",
    "lease_known.in_table", "no_long_loop.hops", "restart.drained", "restart.graceful",
    "roam_reached.full_links", "roam_reached.internet", "roam_reached.probe", "routers_ran.answer",
    "small_fragment.large_is_firm", "small_fragment.served"}


def stalls(record: Record) -> int:
    return sum(fault.what == "pause" and not fault.ordered for fault in record.faults) \
        + sum(held_s > MAX_HELD_S for held_s in record.starts_held_s)


def is_void(record: Record, verdict: Verdict) -> bool:
    """The machine was late, and that may explain whatever broke."""
    return (record.lag_s > MAX_LAG_S or stalls(record) > MAX_STALLS) and all(
        check in DEADLINES and verdict.overdue_s(check) <= MOST_LATENESS_S + record.lag_s
        for check in verdict.broken)
