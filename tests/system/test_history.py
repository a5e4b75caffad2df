"""`history` lists the leases that its router heard of, and what may have kept it from hearing of others."""

import json
import shutil
import signal
import time
from datetime import datetime, timedelta, timezone
from typing import Any

import pytest

from rig import BUILD, GATEWAY, SOURCE, Network, Router, wait_for
from rig.station import ACK, DISCOVER, Station


def moment() -> str:
    """In a zone of its own, and apart from what happens just before and after."""
    time.sleep(0.01)
    now = datetime.now(timezone(timedelta(hours=-3.5))).isoformat()
    time.sleep(0.01)
    return now


def ask(keeper: Router, *words: str) -> Any:
    return json.loads(keeper.attempt(BUILD / "tidemeshctl", "--json", "history", *words).stdout)


def heard(keeper: Router, *words: str) -> list[tuple[str, str | None]]:
    """A new phone's route can come a moment before its lease, so routes with none are left out."""
    leases = ask(keeper, *words)["leases"]
    return [(lease["when"], lease["phone"]) for lease in leases if lease["kind"] != "route_only"]


def reasons(keeper: Router, *words: str) -> list[str]:
    return [gap["reason"] for gap in ask(keeper, *words)["gaps"]]


def line_with_keeper(net: Network, count: int, **settings: Any) -> list[Router]:
    routers = net.line(count, **settings)
    routers[0].settings["history_days"] = 7
    return routers


def wait_for_reach(keeper: Router, reached: int, known: int) -> None:
    counts = {"reached": reached, "known": known}
    wait_for("the count", lambda: bool(ask(keeper, "100.64.0.2")["routers"] == counts))


@pytest.mark.long
def test_each_phone_that_had_an_address_is_found_by_address_mac_or_span_of_time(net: Network) -> None:
    # The pool has one address, so each phone has it in turn.
    keeper, lamp = routers = line_with_keeper(net, 2, pool="100.64.0.0/30", lease_s=4)
    net.start(*routers)
    first, second = net.phone("first", lamp), net.phone("second", lamp)
    before = moment()
    address = first.lease(renew=True)
    wait_for("the record", lambda: heard(keeper, address) == [("then", first.mac)])
    early = moment()
    first.leave()
    wait_for("its end", lambda: keeper.attempt(BUILD / "tidemeshctl", "find", address).returncode == 1)
    assert heard(keeper, address) == [("before", first.mac)]
    between = moment()
    second.lease(renew=True)
    wait_for("the record", lambda: ("then", second.mac) in heard(keeper, address))
    keeper.stop()
    while_off = moment()
    net.start(keeper)

    assert heard(keeper, address, before) == [("after", first.mac)]
    assert heard(keeper, address, early) == [("then", first.mac), ("after", second.mac)]
    assert heard(keeper, address, between) == [("before", first.mac), ("after", second.mac)]
    assert heard(keeper, address, before, while_off) == [("then", first.mac), ("then", second.mac)]
    assert [lease["address"] for lease in ask(keeper, first.mac.upper(), early)["leases"]] == [address]
    assert "nothing was recorded" in reasons(keeper, address, while_off)
    for when, status in [(early, 0), (between, 1), (while_off, 1)]:
        said = keeper.attempt(BUILD / "tidemeshctl", "history", address, when)
        assert said.returncode == status and second.mac in said.stdout and "2 of the 2" in said.stdout
        assert "certain" not in said.stdout.lower() and "nobody" not in said.stdout.lower()


def test_a_lease_from_a_backup_is_only_perhaps_until_its_phone_is_seen(net: Network) -> None:
    keeper, _ = line_with_keeper(net, 2)
    net.start(keeper)
    phone = net.phone("phone", keeper)
    address = phone.lease()
    phone.leave()
    keeper.kill()
    keeper.run("sh", "-ec", "mv state backup; rm -r backup/history; find /run/tidemesh -mindepth 1 -delete")
    net.start(keeper)
    keeper.run(BUILD / "tidemeshctl", "restore", "backup")
    wait_for("the record", lambda: heard(keeper, address))
    unseen = moment()
    said = keeper.attempt(BUILD / "tidemeshctl", "history", address)
    assert said.returncode == 1 and "only from a disk" in said.stdout, said.stdout
    assert "granted" not in said.stdout

    phone.roam(keeper)
    wait_for("the phone", lambda: heard(keeper, address) == [("then", phone.mac)])
    assert heard(keeper, address, unseen) == [("perhaps", phone.mac), ("after", phone.mac)]


def test_bad_questions_are_refused(net: Network) -> None:
    keeper, lamp = routers = line_with_keeper(net, 2)
    net.start(*routers)
    for router, words, error in [
            (keeper, ["100.64.0.2", "yesterday"], "a time looks like"), (keeper, ["8.8.8.8"], "not a phone's"),
            (keeper, ["100.64.0.2", "2027-01-02 10:00", "2027-01-02 09:00"], "before the first"),
            (lamp, ["100.64.0.2"], "keeps no history")]:
        said = router.attempt(BUILD / "tidemeshctl", "history", *words)
        assert said.returncode == 2 and error in said.stderr
    assert not (lamp.folder / "state/history").exists()


def test_a_pause_is_a_gap(net: Network) -> None:
    keeper, _ = routers = line_with_keeper(net, 2)
    net.start(*routers)
    wait_for_reach(keeper, 2, 2)
    keeper.daemon.send(signal.SIGSTOP)
    time.sleep(2.1)  # the fault itself
    paused = moment()
    keeper.daemon.send(signal.SIGCONT)
    assert "this router was paused" in reasons(keeper, "100.64.0.2", paused)


@pytest.mark.parametrize("keeper_off_at_the_merge", [False, True])
def test_a_cut_is_reported_and_a_phone_from_beyond_it_is_listed_after_the_merge(
        net: Network, keeper_off_at_the_merge: bool) -> None:
    keeper, relay, lamp = routers = line_with_keeper(net, 3)
    net.start(*routers)
    wait_for_reach(keeper, 3, 3)
    net.links[1].cut()
    wait_for_reach(keeper, 2, 3)
    phone, rival, far = net.phone("phone", relay), net.phone("rival", lamp), net.phone("far", lamp)
    address = phone.lease()
    rival.claim(address, lamp)
    far.lease()
    wait_for("the record", lambda: heard(keeper, address) == [("then", phone.mac)])
    wait_for("the leases to have an age",
             lambda: all(lease["location"]["age_s"] >= 3 for lease in lamp.ctl("find", far.address)))
    during = moment()
    assert heard(keeper, far.address, during) == []
    if keeper_off_at_the_merge:
        keeper.stop()
    net.links[1].mend()
    if keeper_off_at_the_merge:
        net.start(keeper)
    else:
        wait_for("the rival",
                 lambda: heard(keeper, address, during) == [("then", phone.mac), ("perhaps", rival.mac)])
    wait_for("the far phone", lambda: heard(keeper, far.address, during) == [("perhaps", far.mac)])
    assert ask(keeper, address, during)["routers"] == {"reached": 2, "known": 3}


def test_new_routers_that_start_cut_off_say_how_few_they_knew(net: Network) -> None:
    keeper, near, lamp = line_with_keeper(net, 3)
    net.links[1].cut()
    net.start(lamp)
    net.start(keeper, near)
    address = net.phone("phone", lamp).lease()
    wait_for_reach(keeper, 2, 2)
    said = keeper.attempt(BUILD / "tidemeshctl", "history", address)
    assert said.returncode == 1
    assert "It heard of no lease." in said.stdout and "it reached 2 of the 2 that it knew" in said.stdout


@pytest.mark.long
def test_a_lease_that_came_late_over_a_faded_link_is_listed_for_the_time_of_its_grant(net: Network) -> None:
    keeper, _, lamp = routers = line_with_keeper(net, 3)
    net.start(*routers)
    station = Station(net.phone("crowd", lamp), "02:00:00:00:40:00")
    net.links[0].set_rate(12)
    leases = []
    end = time.monotonic() + 15
    for number in range(600):
        station.mac = f"02:00:00:01:{number >> 8:02x}:{number & 255:02x}"
        if time.monotonic() < end and (reply := station.ask(DISCOVER)).kind == ACK:
            leases.append((station.mac, reply.address, datetime.now(timezone.utc)))
    net.links[0].set_rate(10000)
    phones = {phone for phone, _, _ in leases}
    wait_for("the news", lambda: phones <= {each["phone"] for each in keeper.ctl("leases")})
    # News that takes under 2 s has no note of its age.
    allowed = timedelta(seconds=2.5)
    wait_for("that time to come", lambda: datetime.now(timezone.utc) > leases[-1][2] + allowed)
    for phone, address, acknowledged in leases:
        when = (acknowledged + allowed).isoformat()
        assert heard(keeper, address, when) in ([("then", phone)], [("perhaps", phone)]), when


def test_an_address_that_was_set_by_hand_is_listed_as_a_route_with_no_lease(net: Network) -> None:
    keeper, lamp = routers = line_with_keeper(net, 2)
    net.start(*routers)
    station = net.phone("station", lamp)
    station.run("ip address add 100.64.7.7/14 dev wlan0")
    station.wait_to_ping(GATEWAY)
    wait_for("the record",
             lambda: [each["kind"] for each in ask(keeper, "100.64.7.7")["leases"]] == ["route_only"])
    said = keeper.attempt(BUILD / "tidemeshctl", "history", "100.64.7.7")
    assert said.returncode == 1 and "a route, with no lease" in said.stdout


def keeper_of_released_files(net: Network) -> Router:
    """Each file is as that release's daemon left it."""
    keeper, _ = net.line(2)
    keeper.settings["history_days"] = 3660
    folder = keeper.folder / "state/history"
    shutil.copytree(SOURCE / "tests/system/state_of_0.4.0/history", folder)
    shutil.copy(SOURCE / "tests/system/state_of_0.3.0/history", folder / "2027-01-06T08:01:31.136Z")
    net.start(keeper)
    return keeper


def test_the_files_of_every_release_open_whole(net: Network) -> None:
    keeper = keeper_of_released_files(net)
    assert ("then", "02:00:00:00:01:03") in heard(keeper, "100.64.0.2", "2027-01-06T08:01:34Z")
    ann, bob, station = (f"02:00:00:00:00:0{number}" for number in [1, 2, 3])
    span = "2027-01-08T12:56:28Z", "2027-01-08T12:57:16Z"
    whole = ask(keeper, "100.64.89.216", *span)
    assert [(each["kind"], each["phone"], each["from"][14:-1]) for each in whole["leases"]] == [
        ("lease", ann, "56:38.468"), ("lost_lease", None, "56:46.751"),
        ("lease", bob, "57:10.759"), ("route_only", ann, "57:11.759")]
    assert {"1 router was out of reach", "this router was paused"} <= {gap["reason"] for gap in whole["gaps"]}
    assert heard(keeper, "100.64.89.216", "2027-01-08T12:56:40Z") == [("then", ann), ("perhaps", bob)]
    assert [lease["phone"] for lease in ask(keeper, "100.64.7.7", *span)["leases"]] == [station]


def test_only_an_explicit_zero_removes_the_history(net: Network) -> None:
    keeper = keeper_of_released_files(net)
    folder = keeper.folder / "state/history"
    keeper.stop()
    files = {path: path.read_bytes() for path in folder.iterdir()}
    del keeper.settings["history_days"]
    net.start(keeper)
    keeper.stop()
    assert {path: path.read_bytes() for path in folder.iterdir()} == files
    keeper.configure(history_days=0)
    net.start(keeper)
    wait_for("the files to go", lambda: not folder.exists())


@pytest.mark.long
def test_a_lease_is_listed_no_longer_by_a_router_that_recalled_it_from_its_disk(net: Network) -> None:
    other, restarted = routers = net.line(2, history_days=7, lease_s=60)
    net.start(*routers)
    net.phone("first", other).lease()
    net.links[0].cut()
    wait_for("the split", lambda: restarted.number("routers") == 1)
    phone = net.phone("ann", restarted)
    address = phone.lease()
    phone.leave()
    (lease,) = [each for each in restarted.ctl("leases") if each["address"] == address]
    over = datetime.now(timezone.utc) + timedelta(seconds=lease["remaining_s"] + 1)
    restarted.stop()
    time.sleep(4)  # while time stands still on its disk
    net.links[0].mend()
    net.start(restarted)
    for keeper in routers:
        wait_for("its end", lambda: heard(keeper, address) == [("before", phone.mac)], 90)
        (listed,) = [each for each in ask(keeper, address)["leases"] if each["when"] == "before"]
        assert datetime.fromisoformat(listed["until"]) - over < timedelta(seconds=1.5)
