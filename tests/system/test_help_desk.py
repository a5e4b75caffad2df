"""Bans, isolation, and the history of addresses."""

import json
import signal
import time
from datetime import datetime, timedelta, timezone
from typing import Any

import pytest

from rig import BUILD, GATEWAY, Network, Phone, Router, holds_for, wait_for
from rig.access_point import AccessPoint
from rig.border import POOL6

GATEWAY6 = "2001:db8:0:1::1"
ONLY = "100.64.0.2"


def is_served(phone: Phone) -> bool:
    return phone.pings(GATEWAY) and phone.pings(GATEWAY6)


def is_shut_out(phone: Phone) -> bool:
    return not phone.pings(GATEWAY) and not phone.pings(GATEWAY6)


def banned_at(router: Router) -> list[str]:
    return [ban["phone"] for ban in router.ctl("bans")]


def test_a_ban_holds_everywhere_until_it_is_lifted(net: Network) -> None:
    desk, middle, far = routers = net.line(3, ipv6=POOL6)
    net.start(*routers)
    point = AccessPoint(middle)
    pest, other = net.phone("pest", middle), net.phone("other", middle)
    for phone in [pest, other]:
        point.command("new_sta", phone)
        phone.lease()
        wait_for(f"{phone.name} to be served", lambda: is_served(phone))

    far.stop()
    desk.ctl("ban", pest.mac.upper(), "sent spam")
    wait_for("hostapd to drop it", lambda: point.has_dropped(pest))
    assert is_shut_out(pest) and is_served(other) and not point.has_dropped(other)
    assert pest.attempt("busybox udhcpc -i wlan0 -s /bin/true -fnq -t 2 -T 1").returncode != 0

    def dropped_again() -> bool:
        point.command("new_sta", pest)
        return point.process.output().count("AP-STA-DISCONNECTED") > 1

    wait_for("hostapd to drop it when it comes back", dropped_again)
    assert "is here, but banned" in desk.attempt(BUILD / "tidemeshctl", "trace", pest.mac).stdout

    # A router that was off learns of it, and then knows it from its own disk.
    far.start()
    net.settle(*routers)
    wait_for("the ban to reach the far router", lambda: banned_at(far))
    assert far.ctl("bans") == [{"phone": pest.mac, "note": "sent spam"}]
    net.cut_off(far)
    far.kill()
    net.start(far)
    pest.roam(far)
    assert is_shut_out(pest) and far.ctl("status")["counters"]["guard_banned"] > 0

    middle.ctl("unban", pest.mac)
    net.links[1].mend()
    wait_for("the ban to be lifted everywhere", lambda: not any(map(banned_at, routers)))
    pest.roam(far)
    wait_for("the phone to be served again", lambda: is_served(pest))
    for words in [["unban", pest.mac], ["ban", "100.64.0.9"], ["ban", pest.mac, "x" * 64]]:
        assert desk.attempt(BUILD / "tidemeshctl", *words).returncode == 2


def test_isolated_phones_reach_the_gateway_but_not_each_other(net: Network) -> None:
    routers = net.line(2, ipv6=POOL6)
    net.start(*routers)
    phone, *peers = [net.phone(f"p{number}", routers[number // 2]) for number in range(3)]
    phone.lease()
    addresses = [address for peer in peers for address in [peer.lease(), peer.address6()]]
    for address in addresses:
        phone.wait_to_ping(address)
    for router in routers:
        router.reload(isolate_phones=True)
        router.daemon.wait_for_output("reloaded")
    holds_for("they are apart", lambda: not any(map(phone.pings, addresses)), 0.1)
    assert is_served(phone) and routers[0].ctl("status")["counters"]["guard_isolated"] >= len(addresses)


@pytest.mark.long
def test_history_says_who_had_an_address_and_when_it_cannot_know(net: Network) -> None:
    # The pool has one address, so each phone has it in turn.
    keeper, lamp = net.line(2, pool="100.64.0.0/30", lease_s=4)
    old_file = keeper.folder / "state/history/2020-01-01T00:00:00Z"
    old_file.parent.mkdir(parents=True)
    old_file.write_text("2020-01-01T00:00:00Z 100.64.0.2 02:00:00:00:00:99\n")
    keeper.configure(history_days=7)
    net.start(keeper, lamp)

    def ask(*when: str) -> Any:
        return json.loads(keeper.attempt(BUILD / "tidemeshctl", "--json", "history", ONLY, *when).stdout)

    def time_when_held_by(mac: str | None, wait_s: float = 0) -> str:
        """A stall of the keeper puts a moment in doubt. After `wait_s`, no later stall can."""
        def certain() -> str:
            when = note_time()
            time.sleep(wait_s)
            answer = ask(when)
            return when if answer["recorded"] and answer["phone"] == mac else ""

        return wait_for(f"{mac} to hold it", certain, 90)

    def note_time() -> str:
        time.sleep(0.01)
        now = datetime.now(timezone(timedelta(hours=-3.5))).isoformat()
        time.sleep(0.01)
        return now

    def end_of_the_lease() -> str:
        return str(wait_for("its end", lambda: [each["time"] for each in [ask()] if each["from"] is None])[0])

    passer, first, second = [net.phone(name, lamp) for name in ["passer", "first", "second"]]
    before = time_when_held_by(None, 15.1)
    passer.lease()
    wait_for("the record", lambda: bool(ask()["from"]))
    between = end_of_the_lease()
    time.sleep(15.1)
    assert "no lease" in (ask(between)["doubt"] or ""), "the route outlasts the lease"
    passer.leave()
    first.lease(renew=True)
    early = time_when_held_by(first.mac)
    first.leave()
    ended = end_of_the_lease()
    second.lease(renew=True)
    late = time_when_held_by(second.mac)
    keeper.daemon.stop(signal.SIGTERM)
    while_off = note_time()
    net.start(keeper)

    # The lamp has to confirm each answer, which it may be too slow to do.
    for when, phone in [(before, None), (early, first.mac), (late, second.mac)]:
        answer = wait_for(f"certainty of {when}", lambda: [each for each in [ask(when)] if each["recorded"]])
        assert answer[0]["phone"] == phone
    for when in [between, ended]:
        assert ask(when)["phone"] is None and ask(when)["from"] is None
    assert (ask(while_off)["recorded"], ask(while_off)["phone"], ask(while_off)["doubt"]) == (False, None, None)
    assert ask(early)["until"] is not None and not old_file.exists()
    wait_for("it to say so", lambda: keeper.attempt(
        BUILD / "tidemeshctl", "history", ONLY, early).stdout.startswith(f"{first.mac} had 100.64.0.2"))
    assert keeper.attempt(BUILD / "tidemeshctl", "history", ONLY, "yesterday").returncode == 2
    refusal = lamp.attempt(BUILD / "tidemeshctl", "history", ONLY)
    assert "keeps no history" in refusal.stderr and not (lamp.folder / "state/history").exists()
