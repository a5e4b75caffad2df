"""Tells what a record holds about one address, to follow up a finding."""

import math
import re
from typing import Iterator

from . import logs
from .record import Record

BEFORE_S, AFTER_S = 45, 6


def _lines(record: Record, address: str) -> Iterator[tuple[float, str]]:
    phones = {sight.phone for sight in record.sights if sight.address == address}
    numbers = {line.text.split()[-1]: line.router for line in logs.lines(record, "router")}
    for fault in record.faults:
        place = f"{fault.router}-{fault.peer}" if fault.peer >= 0 else str(fault.router)
        yield fault.t, f"{fault.what} {place}" + f" with an {fault.disk} disk" * (fault.disk != "kept")
    for sight in record.sights:
        if sight.phone in phones and sight.address in (address, ""):
            yield sight.t, (f"phone {sight.phone} {sight.saw} at {sight.router} {sight.address}"
                            + f" for {sight.lease_s} s" * bool(sight.lease_s))
    for probe in record.probes:
        if probe.alias == address:
            yield probe.t, f"phone {probe.source} sends from it at {probe.start}"
    for line in logs.lines(record, f"address={address}"):
        said = re.sub(r"=((..:){5}..)", lambda mac: f" {logs.phone(mac[1])}", line.text)
        said = re.sub(r"router=(\S+)", lambda found: f"router {numbers.get(found[1], found[1])}", said)
        yield line.t, f"  log of {line.router}: " + said.replace(f" address={address}", "")
    ends: dict[tuple[int, str], list[float]] = {}  # that have been named, so that one end has one name
    last: dict[int, str] = {}
    for table in record.tables:
        words = []
        for row in (row for row in table.leases if row.address == address):
            known = ends.setdefault((row.phone, row.state), [])
            known.append(next((end for end in known if abs(end - table.t - row.remaining_s) < 2),
                              table.t + row.remaining_s))
            words.append(f"{row.phone} {row.state}" + f" until {known[-1]:.0f}" * (row.remaining_s > 0)
                         + " beaten" * (not row.holder) + f" at {row.place}" * (row.place >= 0))
        words += [f"{found.winner} beats {found.loser}" for found in table.conflicts
                  if found.address == address]
        if (said := ", ".join(words) or "nothing") != last.get(table.router):
            last[table.router] = said
            yield table.t, f"  table of {table.router}: {said}"


def trace(record: Record, address: str, t: float) -> str:
    """Routers that say the same within a second share a line."""
    lines: list[str] = []
    shared: dict[str, tuple[float, int]] = {}
    for at, text in sorted(_lines(record, address), key=lambda line: line[0]):
        who, _, said = text.partition(": ")
        if not t - BEFORE_S <= at <= t + AFTER_S:
            continue
        first, index = shared.get(said, (-math.inf, 0))
        if said and at < first + 1:
            lines[index] = lines[index].replace(":", f" {who.split()[-1]}:", 1)
        else:
            shared[said] = at, len(lines)
            lines.append(f"{at:7.2f} {text}")
    return "\n".join(lines)
