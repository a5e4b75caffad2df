"""`history` is right, or says that it is not certain."""

import json
import signal
import time
from datetime import datetime, timedelta, timezone
from typing import Any, Iterator

import pytest

from rig import BUILD, GATEWAY, SOURCE, Network, Phone, Router, holds_for, wait_for
from rig.access_point import AccessPoint
from rig.station import ACK, DISCOVER, Station


def moment() -> str:
    return datetime.now(timezone.utc).isoformat()


def ask(keeper: Router, *words: str) -> Any:
    return json.loads(keeper.attempt(BUILD / "tidemeshctl", "--json", "history", *words).stdout)


def test_a_keeper_that_was_cut_off_or_paused_says_so(net: Network) -> None:
    keeper, lamp = routers = net.line(2)
    keeper.settings["history_days"] = 7
    net.start(*routers)
    phone = net.phone("phone", lamp)
    address = phone.lease()
    wait_for("the record", lambda: bool(ask(keeper, address)["phone"] == phone.mac))
    before = moment()
    time.sleep(0.1)
    assert ask(keeper, address)["recorded"]
    keeper.daemon.send(signal.SIGSTOP)
    time.sleep(3)
    paused = moment()
    keeper.daemon.send(signal.SIGCONT)
    wait_for("certainty", lambda: bool(ask(keeper, address)["recorded"]))
    net.links[0].cut()
    wait_for("the doubt", lambda: bool(ask(keeper, address)["doubt"] == "1 router was out of reach"))
    cut_off = moment()
    net.links[0].mend()
    wait_for("certainty", lambda: bool(ask(keeper, address)["recorded"]))

    assert ask(keeper, address, before)["phone"] == phone.mac
    for when in [paused, cut_off]:
        answer = ask(keeper, address, when)
        assert (answer["recorded"], answer["phone"], answer["likely"]) == (False, None, phone.mac)
        said = keeper.attempt(BUILD / "tidemeshctl", "history", address, when)
        assert said.returncode == 1 and said.stdout.startswith("NOT CERTAIN") and phone.mac in said.stdout


def test_a_lost_router_puts_every_phone_in_doubt_but_leaves_its_name(net: Network) -> None:
    keeper, relay, lamp = routers = net.line(3)
    keeper.settings["history_days"] = 7
    net.start(*routers)
    phones = [net.phone(f"at-{router.name}", router) for router in routers]
    for phone in phones:
        phone.lease()
    before = certain_moment(keeper, phones[0])
    for phone in phones:
        wait_for("the record", lambda: bool(ask(keeper, phone.address)["phone"] == phone.mac))
    lamp.kill()
    wait_for("the doubt", lambda: bool(ask(keeper, phones[-1].address)["doubt"] == "1 router was out of reach"))
    newcomer = net.phone("newcomer", relay)
    newcomer.lease()
    wait_for("the newcomer's name", lambda: bool(ask(keeper, newcomer.address)["likely"] == newcomer.mac))
    for phone in [*phones, newcomer]:
        answer = ask(keeper, phone.address)
        assert (answer["recorded"], answer["phone"], answer["likely"]) == (False, None, phone.mac)
    assert not ask(keeper, "100.64.7.7")["recorded"]
    wait_for("the past", lambda: bool(ask(keeper, phones[0].address, before)["phone"] == phones[0].mac))


def phone_beside_a_cut(net: Network) -> tuple[list[Router], Phone]:
    """It has got its lease at the middle router, after the last was cut off."""
    keeper, relay, _ = routers = net.line(3)
    keeper.settings["history_days"] = 7
    net.start(*routers)
    net.links[1].cut()
    wait_for("the doubt", lambda: bool(ask(keeper, "100.64.7.7")["doubt"] == "1 router was out of reach"))
    phone = net.phone("phone", relay)
    phone.lease()
    return routers, phone


def certain_moment(keeper: Router, phone: Phone) -> str:
    def certain() -> str:
        when = moment()
        return when if ask(keeper, phone.address, when)["phone"] == phone.mac else ""

    return wait_for("certainty", certain)


def moment_with_only_the_cut_in_doubt(keeper: Router, phone: Phone) -> str:
    def found() -> str:
        when = moment()
        answer = ask(keeper, phone.address, when)
        return when if answer["likely"] == phone.mac and "not yet known" in answer["doubt"] else ""

    return wait_for("the record", found)


def test_a_phone_that_may_have_walked_across_a_cut_is_not_certain(net: Network) -> None:
    (keeper, relay, lamp), phone = phone_beside_a_cut(net)
    point = AccessPoint(relay)
    point.command("new_sta", phone)
    when = moment_with_only_the_cut_in_doubt(keeper, phone)
    phone.roam(lamp)
    point.command("deauthenticate", phone)
    phone.claim(phone.address, lamp)
    beyond = moment()

    def in_doubt() -> bool:
        answers = [ask(keeper, phone.address, each) for each in [when, beyond]]
        return all((each["recorded"], each["likely"]) == (False, phone.mac) for each in answers)

    holds_for("the doubt", in_doubt, 3)
    net.links[1].mend()
    certain_moment(keeper, phone)
    assert lamp.hosts(phone.address) and in_doubt()


def test_a_rival_from_beyond_a_cut_puts_the_time_of_the_cut_in_doubt(net: Network) -> None:
    (keeper, _, lamp), phone = phone_beside_a_cut(net)
    net.phone("rival", lamp).claim(phone.address, lamp)
    when = moment_with_only_the_cut_in_doubt(keeper, phone)
    time.sleep(6)  # so that it is not the last few seconds that are in doubt
    net.links[1].mend()
    wait_for("the doubt", lambda: "other news" in (ask(keeper, phone.address, when)["doubt"] or ""))


def test_a_rival_that_names_the_address_beyond_a_cut_is_reckoned_with_before_the_merge(net: Network) -> None:
    (keeper, _, lamp), phone = phone_beside_a_cut(net)
    net.phone("rival", lamp).claim(phone.address, lamp)
    holds_for("it is not certain", lambda: not ask(keeper, phone.address)["recorded"], 30)


def leases_beyond_a_faded_link(net: Network, keeper: Router, relay: Router,
                               lamp: Router) -> Iterator[tuple[str, str]]:
    """Gives each phone and its address as it is acknowledged."""
    keeper.settings["history_days"] = 1
    net.start(keeper, relay, lamp)
    station = Station(net.phone("crowd", lamp), "02:00:00:00:40:00")
    first = station.ask(DISCOVER).address
    wait_for("certainty", lambda: bool(ask(keeper, first)["phone"] == station.mac))
    net.links[0].set_rate(12)
    end = time.monotonic() + 15
    for number in range(600):
        if time.monotonic() > end:
            break
        station.mac = f"02:00:00:01:{number >> 8:02x}:{number & 255:02x}"
        if (reply := station.ask(DISCOVER)).kind == ACK:
            yield station.mac, reply.address
    net.links[0].set_rate(10000)


def test_a_keeper_behind_a_faded_link_is_not_certain_before_the_news_comes(net: Network) -> None:
    keeper, relay, lamp = net.line(3)
    for phone, address in leases_beyond_a_faded_link(net, keeper, relay, lamp):
        answer = ask(keeper, address)
        assert not answer["recorded"] or answer["phone"] == phone


@pytest.mark.long
def test_a_keeper_behind_a_faded_link_leaves_no_wrong_record(net: Network) -> None:
    keeper, relay, lamp = net.line(3)
    leases = [(*lease, moment()) for lease in leases_beyond_a_faded_link(net, keeper, relay, lamp)]
    phones = {phone for phone, _, _ in leases}
    wait_for("the news", lambda: phones <= {each["phone"] for each in keeper.ctl("leases")})
    for phone, address, when in leases:
        answer = ask(keeper, address, when)
        assert not answer["recorded"] or answer["phone"] == phone


def test_an_address_that_was_set_by_hand_is_not_said_to_be_nobodys(net: Network) -> None:
    keeper, lamp = routers = net.line(2)
    keeper.settings["history_days"] = 7
    net.start(*routers)
    assert wait_for("certainty", lambda: bool(ask(keeper, "100.64.7.7")["recorded"]))
    station = net.phone("station", lamp)
    station.run("ip address add 100.64.7.7/14 dev wlan0")
    station.wait_to_ping(GATEWAY)
    wait_for("the doubt", lambda: "no lease" in (ask(keeper, "100.64.7.7")["doubt"] or ""))
    wait_for("its name", lambda: bool(ask(keeper, "100.64.7.7")["likely"] == station.mac))
    assert f"{station.mac} was seen" in keeper.attempt(BUILD / "tidemeshctl", "history", "100.64.7.7").stdout


def test_nor_is_one_that_a_phone_still_uses_after_its_lease(net: Network) -> None:
    keeper, lamp = routers = net.line(2, lease_s=6)
    keeper.settings["history_days"] = 7
    net.start(*routers)
    phone, witness = net.phone("phone", lamp), net.phone("witness", keeper)
    witness.lease(renew=True)
    phone.lease()
    wait_for("the record", lambda: bool(ask(keeper, phone.address)["from"]))
    wait_for("its end", lambda: ask(keeper, phone.address)["from"] is None)
    when = moment()
    phone.wait_to_ping(witness.address)
    holds_for("the doubt", lambda: not ask(keeper, phone.address, when)["recorded"], 7)


def test_a_keeper_that_starts_alone_on_an_empty_disk_is_not_certain(net: Network) -> None:
    keeper, lamp = routers = net.line(2, lease_s=6)
    keeper.settings["history_days"] = 7
    net.links[0].cut()
    net.start(lamp)
    net.start(keeper)
    time.sleep(12)  # A start is in doubt in any case.
    phone = net.phone("phone", lamp)
    phone.lease()
    when = moment()
    phone.leave()
    holds_for("the doubt", lambda: not ask(keeper, phone.address, when)["recorded"], 20)
    net.links[0].mend()
    net.settle(*routers)
    wait_for("certainty", lambda: bool(ask(keeper, "100.64.7.7")["recorded"]))
    assert not ask(keeper, phone.address, when)["recorded"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two take themselves for the district")
def test_nor_is_one_whose_only_neighbour_is_as_new(net: Network) -> None:
    keeper, near, lamp = net.line(3, lease_s=6)
    keeper.settings["history_days"] = 7
    net.links[1].cut()
    net.start(lamp)
    net.start(keeper, near)
    time.sleep(12)  # A start is in doubt in any case.
    phone = net.phone("phone", lamp)
    phone.lease()
    when = moment()
    holds_for("the doubt", lambda: not ask(keeper, phone.address, when)["recorded"], 20)


def test_a_lease_ends_in_the_record_when_it_ends_for_find(net: Network) -> None:
    keeper, lamp = routers = net.line(2, lease_s=6)
    keeper.settings["history_days"] = 7
    net.start(*routers)
    lapsing = net.phone("lapsing", lamp)
    lapsing.lease()
    wait_for("the record", lambda: bool(ask(keeper, lapsing.address)["phone"] == lapsing.mac))
    wait_for("its end", lambda: keeper.attempt(BUILD / "tidemeshctl", "find", lapsing.address).returncode == 1)
    assert ask(keeper, lapsing.address)["phone"] is None


def test_the_files_of_0_3_0_open_whole_and_go_when_history_is_turned_off(net: Network) -> None:
    released = SOURCE / "tests/system/state_of_0.3.0"
    keeper, _ = net.line(2, history_days=7)
    state = keeper.folder / "state"
    (state / "history").mkdir(parents=True)
    day = (datetime.now(timezone.utc) - timedelta(days=2)).date().isoformat()
    lines = (released / "history").read_text().replace("2027-01-06", day)
    (state / f"history/{day}T08:01:31.136Z").write_text(lines)
    net.start(keeper)
    assert ask(keeper, "100.64.0.2", f"{day}T08:01:34Z")["phone"] == "02:00:00:00:01:03"
    keeper.stop()
    keeper.configure(history_days=1)
    net.start(keeper)
    too_old = ask(keeper, "100.64.0.2", f"{day}T08:01:34Z")
    assert not too_old["recorded"] and too_old["phone"] is None and too_old["likely"] is None
    keeper.stop()
    keeper.configure(history_days=0)
    net.start(keeper)
    wait_for("the files to go", lambda: not (state / "history").exists())
