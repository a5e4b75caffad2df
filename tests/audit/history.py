"""Turns a lab run's scenario and history into a record, for the checks that need only what phones saw."""

import json
from pathlib import Path
from typing import Any

from .record import Fault, Record, Sight

LONG_AGO = -1e6


def _lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.strip()]


def read_lab_run(scenario: Path, history: Path) -> Record:
    header, *lines = _lines(scenario)
    routers = [line for line in lines if "router" in line and "do" not in line]
    links = [line for line in lines if "link" in line]
    ends = [line["link"] for line in links]
    record = Record(1 + max(line["router"] for line in routers), [(a, b) for a, b in ends],
                    header.get("lease_s", 3600), header.get("pool", "100.64.0.0/14"), header["seconds"])
    record.faults += [Fault(LONG_AGO, "cut", *line["link"]) for line in links if not line.get("up", True)]
    record.faults += [Fault(LONG_AGO, "start", line["router"]) for line in routers if line.get("up", True)]
    for line in lines:
        if line.get("do") in ("cut", "mend"):
            record.faults += [Fault(line["t"], line["do"], *link) for link in line["links"]]
        elif line.get("do") in ("kill", "start", "pause", "resume"):
            record.faults += [Fault(line["t"], line["do"], router, disk=line.get("disk", "kept"))
                              for router in line["routers"]]
    record.sights = [Sight(**line) for line in _lines(history)]
    return record
