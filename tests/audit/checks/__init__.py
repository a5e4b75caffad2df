"""The promises, each as a function of the record. ../promises.md lists which check covers what."""

from ..record import Record
from . import access, chores, conflicts, flows, leases, orders, reach, tables
from .inquiry import Inquiry, Verdict

CHECKS = [tables.check_answers, tables.check_claims, tables.check_tables,
          leases.check_grants, leases.check_declines, leases.check_endings, leases.check_naks,
          leases.check_kinds, leases.check_service,
          reach.check_reach, reach.check_relaunches, reach.check_takers, reach.check_calls,
          reach.check_loops,
          conflicts.check_duplicates, conflicts.check_events, conflicts.check_clones,
          access.check_terms, access.check_arp, access.check_adverts, access.check_prefixes,
          access.check_guards,
          flows.check_flows, orders.check_lists, orders.check_subjects,
          chores.check_updates, chores.check_restores, chores.check_revocations]


def judge(record: Record) -> Verdict:
    case = Inquiry(record)
    for check in CHECKS:
        check(case)
    return case.verdict
