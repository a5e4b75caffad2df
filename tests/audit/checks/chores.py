"""What an update, a restore and a revocation must leave. The other checks see what they cost phones."""

from itertools import combinations

from .inquiry import Inquiry


def check_updates(case: Inquiry) -> None:
    for seen in case.record.inspections:
        runs = (f"router {seen.router} has the {'new' if seen.new_program else 'old'} program, "
                f"and the {'new' if seen.new_settings else 'old'} settings")
        if seen.after == "bad update":
            case.require("update.goes_back", not (seen.new_program or seen.new_settings), seen.t, runs)
        elif seen.after == "good update":
            case.require("update.installed", seen.new_program and seen.new_settings, seen.t, runs)
    for one, other in combinations(case.record.turns, 2):
        if (min(one.router, other.router), max(one.router, other.router)) in case.record.links:
            case.require("update.takes_turns", one.until < other.t or other.until < one.t, other.t,
                         f"routers {one.router} and {other.router} restarted together")


def check_restores(case: Inquiry) -> None:
    backed_up: dict[int, dict[str, float]] = {}
    for seen in case.record.inspections:
        if seen.after == "backup":
            backed_up[seen.router] = seen.leases
        elif seen.after == "restore":
            for lease in (lease for lease, end in backed_up[seen.router].items() if end > seen.t + 2):
                case.require("restore.brings_back", lease in seen.leases, seen.t,
                             f"router {seen.router} lacks {lease}")


def check_revocations(case: Inquiry) -> None:
    revoked = case.record.revoked
    for seen in (seen for seen in case.record.inspections if seen.after == "revoke"):
        finding = f"router {seen.router} reaches {seen.reach}"
        if seen.router in revoked:
            case.require("revoke.shuts_out", seen.reach == 1, seen.t, finding)
        else:
            case.require("revoke.keeps_members", seen.reach >= case.record.routers - len(revoked), seen.t,
                         finding)
