"""Bans and isolation."""


from rig import BUILD, GATEWAY, Network, Phone, Router, holds_for, wait_for
from rig.access_point import AccessPoint
from rig.border import POOL6

GATEWAY6 = "2001:db8:0:1::1"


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
        router.reload(isolate_phones=None)  # the default
        router.daemon.wait_for_output("reloaded")
    holds_for("they are apart", lambda: not any(map(phone.pings, addresses)), 0.1)
    assert is_served(phone) and routers[0].ctl("status")["counters"]["guard_isolated"] >= len(addresses)
