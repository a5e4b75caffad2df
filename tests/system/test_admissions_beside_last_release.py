"""Admissions at and across a router of 0.5.0, and after going back to it."""

import json
import os
import random
import time

import pytest

from rig import Network, Router, wait_for
from test_exits_beside_last_release import OLD
from test_lasting_orders import admitted, needs_last_release
from test_visitors import ask

# With full records, 0.5.0 had room for about 77,000. The most that `admit` allows is 750,000.
ADMISSIONS = int(os.environ.get("TIDEMESH_ADMISSIONS", 120_000))
AT_ONCE = 24

pytestmark = [pytest.mark.long, needs_last_release]


def admitted_at(router: Router) -> set[str]:
    return set(admitted(router))


def order(router: Router, command: str, phones: list[str], length: str = "30d") -> None:
    for first in range(0, len(phones), AT_ONCE):
        batch = phones[first:first + AT_ONCE]
        for line in [ask(router, command=command, what=phone, length=length) for phone in batch]:
            with line, line.makefile() as answer:
                assert "phone" in json.loads(answer.readline())


def test_the_last_release_has_room_for_what_two_routers_admitted(net: Network) -> None:
    portal, desk, old, beyond = routers = net.line(4, link_kbps=100_000)
    old.program = [OLD]
    for router in routers:
        router.run("mkdir -p state")
        router.run("mount -t tmpfs tmpfs state")  # each order waits for a sync
    net.start(*routers)
    numbers = random.Random(1).sample(range(1 << 40), ADMISSIONS)
    phones = [(2 << 40 | number).to_bytes(6, "big").hex(":") for number in numbers]
    late, ended = phones[:100], phones[100:200]
    order(portal, "admit", phones[100:])
    wait_for("the first admissions", lambda: desk.number("admissions") == ADMISSIONS - 100, 300)
    order(desk, "admit", phones[100::2])
    order(desk, "admit", phones[101::2], "20d")
    order(desk, "unadmit", ended)
    order(desk, "admit", late)
    expected = set(phones) - set(ended)
    wait_for("all records", lambda: beyond.number("admissions") == ADMISSIONS, 300)
    for router in routers:
        wait_for("all orders", lambda: admitted_at(router) == expected, 300)
    assert not old.number("records.full")

    for router in routers:
        router.kill()
    for program in [old.program, desk.program]:
        desk.program = program
        desk.start()
        assert admitted_at(desk) == expected
        desk.ctl("unadmit", expected.pop())
        desk.kill()


def test_routers_of_the_two_releases_that_agree_pull_nothing(net: Network) -> None:
    new, old = routers = net.line(2)
    old.program = [OLD]
    net.start(*routers)
    phones = [f"02:00:00:00:00:{each:02x}" for each in range(1, 5)]
    for index, router in enumerate(routers):
        order(router, "admit", phones[index::2], "1h")
    wait_for("the admissions", lambda: admitted(new) == admitted(old) == phones)
    new.ctl("unadmit", phones[1])
    old.ctl("unadmit", phones[0])
    wait_for("the endings", lambda: admitted(new) == admitted(old) == phones[2:])
    pulls = [router.number("records.pulls") for router in routers]
    net.links[0].cut()
    wait_for("the split", lambda: new.number("routers") == old.number("routers") == 1)
    net.links[0].mend()
    net.settle(*routers)
    assert len(new.ctl("routers")) == 2  # its messages follow the digests
    assert [router.number("records.pulls") for router in routers] == pulls


def test_a_later_admission_beats_an_ending_beyond_a_router_of_the_last_release(net: Network) -> None:
    west, old, east = routers = net.line(3)
    old.program = [OLD]
    net.start(*routers)
    phones = [f"02:00:00:00:00:{each:02x}" for each in range(1, 42)]
    crossed = set(phones[1::2])
    for phone in crossed:
        west.ctl("admit", phone)
    wait_for("the admissions", lambda: admitted_at(east) == crossed)
    net.links[0].cut()
    wait_for("the split", lambda: west.number("routers") == 1)
    for phone in phones:
        west.ctl("unadmit" if phone in crossed else "admit", phone)
    time.sleep(20)  # by which the admissions are later
    for phone in crossed:
        east.ctl("admit", phone)
    net.links[0].mend()
    wait_for("the merge", lambda: admitted_at(east) >= set(phones) - crossed)
    wait_for("the later orders to win", lambda: all(admitted_at(each) == set(phones) for each in routers), 15)
