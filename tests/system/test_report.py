"""`tidemeshctl report`: its totals are right, or it says what is missing."""

import json
import re
import struct
import time
from datetime import date, timedelta
from typing import Any

import pytest

from rig import BUILD, Network, Phone, Router, Transfer, wait_for

CTL = BUILD / "tidemeshctl"
DAY_S = 86_400


def set_clocks(time_of_day_s: float, *routers: Router) -> date:
    """For their daemons, which may be running, on a day long from now. Gives that day."""
    day = 25_000
    offset_ns = int((day * DAY_S + time_of_day_s - time.time()) * 1e9)
    for router in routers:
        path = router.folder / "clock"
        earlier_ns = struct.unpack("qqqdq", path.read_bytes())[2] if path.exists() else 0
        with path.open("r+b" if path.exists() else "wb") as clock:
            clock.write(struct.pack("qqqdq", earlier_ns, time.time_ns(), offset_ns, 0, 0))
        router.program = ["env", f"LD_PRELOAD={BUILD}/lab/libclocks.so", f"TIDEMESH_LAB_CLOCK={path}",
                          BUILD / "tidemeshd"]
    return date(1970, 1, 1) + timedelta(day)


def missing(report: Any) -> dict[str, str]:
    return {router["name"]: router["why"] for router in report["missing"]}


def roams(report: Any) -> dict[str, int]:
    return {router["name"]: router["roams"]["count"] for router in report["routers"]}


def walk(phone: Phone, *routers: Router) -> None:
    for router in routers:
        before = sum(router.ctl("status")["roam_histogram"])
        phone.roam(router)
        wait_for(f"a roam to {router.name}",
                 lambda: bool(sum(router.ctl("status")["roam_histogram"]) > before))


def arrive(net: Network, name: str, at: Router, *others: Router) -> Phone:
    phone = net.phone(name, at)
    phone.lease()
    for router in others:
        wait_for("its location", lambda: any(
            lease["phone"] == phone.mac and lease["location"] for lease in router.ctl("leases")))
    return phone


def test_totals_are_right_through_a_restart_and_a_split(net: Network) -> None:
    a, b, c = routers = net.line(3)
    set_clocks(DAY_S / 2, *routers)
    net.start(*routers)
    server, phone = arrive(net, "server", a), arrive(net, "phone", b, *routers)
    phone.lease()  # it is the same visitor
    with Transfer(server, server.address, phone) as download:
        wait_for("2 MB", lambda: download.received > 2e6)
    walk(phone, c, b, c)

    report = a.ctl("report", "today")
    assert (report["visitors"], roams(report)) == (2, {"r0": 0, "r1": 1, "r2": 2})
    counted = [json.loads(router.run("ip -json -stats link show br-guest"))[0]["stats64"] for router in routers]
    for way, side in [("bytes_down", "tx"), ("bytes_up", "rx")]:
        assert download.received < report[way] <= sum(each[side]["bytes"] for each in counted)
    assert max(report["routers"], key=lambda router: int(router["bytes_down"]))["name"] == "r1"
    assert all(abs(router["seconds"] - DAY_S / 2) < 60 for router in report["missing"])
    metrics = c.ctl("metrics")["text"]
    assert 'tidemesh_roam_seconds_bucket{le="10"} 2\n' in metrics
    assert "tidemesh_roam_seconds_count 2\n" in metrics
    assert "tidemesh_visitors_total 1\n" in b.ctl("metrics")["text"]

    c.stop()
    c.start()
    net.settle(*routers)
    wait_for("the phone to be served again", lambda: c.hosts(phone.address))
    assert roams(c.ctl("report", "today")) == roams(report)

    net.links[1].cut()
    wait_for("r2 to be missed", lambda: missing(a.ctl("report", "today"))["r2"] == "unheard")
    assert roams(a.ctl("report", "today")) == {"r0": 0, "r1": 1}
    assert re.search(r"MISSING +not heard: r2\n", a.run(CTL, "report", "today"))
    net.links[1].mend()
    wait_for("the whole again", lambda: roams(a.ctl("report", "today")) == roams(report))
    assert a.ctl("report", "today")["visitors"] == 2


def test_a_power_cut_keeps_yesterday_and_shows_as_a_gap_in_today(net: Network) -> None:
    a, b = net.line(2)
    set_clocks(DAY_S / 2, a, b)
    net.start(a, b)
    phone = arrive(net, "phone", a, b)
    walk(phone, b)
    before = a.ctl("report", "today")
    assert not (b.folder / "state/totals").exists()
    yesterday = str(set_clocks(DAY_S, a, b))
    assert a.ctl("report")["first"] == yesterday
    wait_for("midnight's save", (b.folder / "state/totals").exists)
    assert (before["visitors"], roams(before)) == (1, {"r0": 0, "r1": 1})
    walk(phone, a, b)
    assert roams(a.ctl("report", yesterday, "today")) == {"r0": 1, "r1": 2}

    midnight = time.monotonic()
    wait_for("3 s that the disk does not have", lambda: time.monotonic() > midnight + 3)
    b.kill()
    b.start()
    net.settle(a, b)
    after, today = a.ctl("report"), a.ctl("report", "today")
    assert (after["visitors"], roams(after)) == (1, roams(before))
    gaps = {router["name"]: router["unrecorded_s"] for router in today["routers"]}
    assert roams(today) == {"r0": 1, "r1": 0} and gaps["r1"] >= gaps["r0"] + 2
    assert missing(today)["r1"] == "unrecorded"
    assert "recorded only a part: r1 (" in a.run(CTL, "report", "today")


def test_a_routers_pause_is_timed_and_a_roam_that_no_heir_can_answer_is_unconfirmed(net: Network) -> None:
    a, b, c = routers = net.line(3)
    set_clocks(DAY_S / 2, *routers)
    net.start(*routers)
    phone = arrive(net, "phone", a, *routers)
    walk(phone, b)
    with c.paused():
        phone.roam(c)
        time.sleep(0.35)
    wait_for("the late roam", lambda: bool(sum(c.ctl("status")["roam_histogram"]) == 1))
    net.settle(*routers)
    ranked = {router["name"]: router["roams"] for router in a.ctl("report", "today")["routers"]}
    excess = [figures["excess_ms"] for figures in ranked.values()]
    assert ranked["r2"]["p50_ms"] > 320 and excess == sorted(excess, reverse=True)
    assert re.search(r"worst +r2: 1; .* 1 over 50 ms", a.run(CTL, "report", "today"))

    net.links[0].cut()
    c.kill()
    walk(phone, a)
    assert a.ctl("status")["roam_histogram"][-1] == 1
    net.links[0].mend()
    net.settle(a, b)
    assert b.ctl("report", "today")["roams"]["unconfirmed"] == 1
    assert "tidemesh_roams_unconfirmed_total 1\n" in a.ctl("metrics")["text"]


def test_a_dead_routers_heir_confirms_a_roam(net: Network) -> None:
    a, b, c = routers = net.line(3)
    net.start(*routers)
    phone = arrive(net, "phone", c, *routers)
    c.kill()
    wait_for("the loss", lambda: a.number("routers") == b.number("routers") == 2)
    walk(phone, a)
    assert a.ctl("status")["roam_histogram"][-1] == 0


def test_a_wrong_clock_and_a_damaged_file_are_not_passed_off_as_totals(net: Network) -> None:
    a, b = net.line(2)
    set_clocks(DAY_S / 2, a)
    set_clocks(DAY_S / 4, b)
    b.configure(name="pier \u202e7")
    (b.folder / "state").mkdir()
    (b.folder / "state/totals").write_text("not totals")
    net.start(a, b)
    assert "totals is damaged" in b.daemon.output()
    assert re.search(r"clock differs from this router's: pier \?7 \([56]h", a.run(CTL, "report"))


@pytest.mark.parametrize("words, cause", [
    (["monday"], "is not today, yesterday or a date"), (["2027-02-30"], "is not today, yesterday or a date"),
    (["2999-01-01"], "has not begun"), (["2001-01-01"], "routers keep 35 days"),
    (["today", "yesterday"], "the second day is before the first")])
def test_a_bad_day_is_refused(net: Network, words: list[str], cause: str) -> None:
    router, _ = net.line(2)
    router.start()
    refusal = router.attempt(CTL, "report", *words)
    assert refusal.returncode == 2 and cause in refusal.stderr
