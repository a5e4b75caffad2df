"""A firm lease is its phone's, whatever the routers go through. The verdicts rest on what phones see."""

import shutil
import signal
import time
from typing import Callable, Iterator

import pytest

from rig import BUILD, GATEWAY, Capture, Network, Phone, Router, wait_for
from rig.packets import octets
from rig.station import ACK, DECLINE, DISCOVER, NAK, REQUEST, Station

QUORUM = 10
CLOCKS_APART_S = 10  # more than a start takes
# For r0 of a ring: nothing that it sends to the mesh after a DHCP reply arrives.
MUTE_AFTER_DHCP = f"""
table netdev mute {{
  set replied {{ typeof meta mark; flags dynamic; }}
  chain phones {{
    type filter hook egress device "wlan0" priority 0
    udp dport 68 add @replied {{ meta mark }}
  }}
  chain mesh {{
    type filter hook egress devices = {{ "to-r1", "to-r{QUORUM}" }} priority 0
    meta mark @replied drop
  }}
}}
"""


class Owner:
    """A phone that is asleep but for its DHCP: it answers no ARP request."""

    def __init__(self, net: Network, at: Router, name: str = "owner") -> None:
        self.phone = net.phone(name, at)
        self.phone.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
        self.station = Station(self.phone, self.phone.mac)
        self.address = ""
        self._names = (f"06:00:00:00:{number:02x}:{self.phone.mac[-2:]}" for number in range(256))
        self._lease_s = at.settings.get("lease_s", 3600)

    def try_for_firm_lease(self, wish: str = "", meanwhile: Callable[[], None] = lambda: None,
                           kind: int = DISCOVER) -> bool:
        """As a new phone. A district that is forming, or that stalls, may rightly give a tentative one."""
        self.station.mac = next(self._names)
        self.station.send_dhcp(kind, wish)
        meanwhile()
        reply = wait_for("the owner's lease", self.station.replies)[0]
        self.address = reply.address
        return reply.kind == ACK and reply.lease_s == self._lease_s

    def renews(self) -> bool:
        reply = self.station.ask(REQUEST, self.address)
        return (reply.kind, reply.address, reply.lease_s) == (ACK, self.address, self._lease_s)


def rounds() -> Iterator[None]:
    """Two a second, which is all the DHCP that a station is allowed, for longer than a conflict takes."""
    for _ in range(16):
        yield
        time.sleep(0.5)


def use_without_asking(phone: Phone, address: str) -> None:
    phone.address = address
    phone.run("ip -batch -", stdin=f"address add {address}/14 dev wlan0\nroute add default via {GATEWAY}\n")


def besiege(net: Network, owner: Owner, at: Router, peer: Phone, former: Phone | None = None) -> None:
    """One station uses the owner's address, and another asks for it as its own. Neither may get anything."""
    squatter = former or net.phone("squatter", at)
    use_without_asking(squatter, owner.address)
    asker = net.phone("asker", at)
    stale, stolen = Station(asker, asker.mac), Capture(squatter)
    for _ in rounds():
        squatter.ask_for_gateway()
        stale.send_dhcp(REQUEST, owner.address)
        peer.send_udp(peer.address, owner.address, b"for the owner")
    assert not stolen.received(b"for the owner")
    assert {reply.kind for reply in stale.replies(latest=False)} == {NAK}


def assert_still_served(owner: Owner, at: Router, peer: Phone) -> None:
    owner.phone.associate(at)
    assert owner.renews()
    view = Capture(owner.phone)

    def reached() -> bool:
        peer.send_udp(peer.address, owner.address, b"welcome back")
        return bool(view.received(b"welcome back"))

    wait_for("a packet for the owner", reached)


def knows(router: Router, address: str) -> bool:
    return any(lease["address"] == address for lease in router.ctl("leases"))


def holders(router: Router, address: str) -> list[str]:
    return [lease["phone"] for lease in router.ctl("leases") if lease["address"] == address and lease["holder"]]


def kill_at_once(routers: list[Router]) -> None:
    for router in routers:
        router.daemon.send(signal.SIGKILL)
    for router in routers:
        router.daemon.wait()


def district(net: Network) -> tuple[list[Router], Phone]:
    """A ring that has a quorum without any one router, and a phone halfway round it."""
    routers = net.ring(QUORUM + 1)
    net.start(*routers)
    peer = net.phone("peer", routers[5])
    peer.lease()
    return routers, peer


def test_a_lease_outlives_a_granter_that_dies_with_its_disk_before_it_has_told_the_others(net: Network) -> None:
    routers, peer = district(net)
    granter = routers[0]
    owner = Owner(net, granter)

    def granted_unheard() -> bool:
        granter.nft(MUTE_AFTER_DHCP)
        firm = owner.try_for_firm_lease()
        granter.kill()
        granter.nft("delete table netdev mute")
        shutil.rmtree(granter.folder / "state")
        wait_for("the granter to be missed", lambda: int(routers[1].ctl("status")["neighbours"]) == 1)
        granter.start()
        net.settle(*routers)
        return firm

    wait_for("a firm lease", granted_unheard, timeout=120)
    besiege(net, owner, routers[7], peer)
    assert_still_served(owner, routers[2], peer)


def test_a_lease_whose_ack_was_slow_counts_like_any_other(net: Network) -> None:
    routers, peer = district(net)
    owner = Owner(net, routers[0])
    neighbours = [routers[1].daemon, routers[-1].daemon]
    addresses = (f"100.64.1.{number}" for number in range(256))

    def resume_soon() -> None:
        time.sleep(0.3)
        for daemon in neighbours:
            daemon.send(signal.SIGCONT)

    def granted_slowly() -> bool:
        for daemon in neighbours:
            daemon.send(signal.SIGSTOP)
        # A DISCOVER that has waited so long would get only an offer.
        return owner.try_for_firm_lease(next(addresses), resume_soon, REQUEST)

    wait_for("a firm lease", granted_slowly)
    besiege(net, owner, routers[7], peer)
    assert_still_served(owner, routers[0], peer)


def test_a_sleeping_phone_keeps_its_lease_when_every_router_is_killed(net: Network) -> None:
    routers, peer = district(net)
    owner = Owner(net, routers[0])
    wait_for("a firm lease", owner.try_for_firm_lease)
    kill_at_once(routers)
    net.start(*routers)
    wait_for("the lease to come back from a disk", lambda: knows(routers[7], owner.address))
    besiege(net, owner, routers[7], peer)
    assert_still_served(owner, routers[0], peer)


def test_a_phone_in_use_loses_nothing_when_the_side_that_granted_its_lease_restarts_apart(net: Network) -> None:
    routers = net.line(2 + QUORUM)
    near, far, bridge = routers[:2], routers[2:], net.links[1]
    net.start(*routers)
    owner, peer = Owner(net, far[1]), net.phone("peer", near[1])
    peer.lease()
    wait_for("a firm lease", owner.try_for_firm_lease)
    assert_still_served(owner, near[0], peer)

    bridge.cut()
    for router in far:
        router.kill()
    net.start(*far)
    squatter = net.phone("squatter", far[2])
    use_without_asking(squatter, owner.address)
    for _ in rounds():
        squatter.ask_for_gateway()
    squatter.leave()

    bridge.mend()
    net.settle(*routers)
    for _ in rounds():
        assert owner.renews()
    assert_still_served(owner, near[0], peer)


@pytest.mark.long
def test_a_lease_that_ran_out_does_not_come_back_from_a_disk_and_win(net: Network) -> None:
    lease_s = 20
    routers = net.ring(QUORUM + 1, lease_s=lease_s)
    witness, granter = net.router("witness", lease_s=lease_s), net.router("granter", lease_s=lease_s)
    net.link(witness, routers[0])
    net.link(granter, witness)
    # Until this link is mended, the granter can choose no other witness.
    detour = net.link(granter, routers[3])
    detour.cut()
    net.start(granter, witness, *routers)
    first = Owner(net, granter, "first")
    wait_for("a firm lease", first.try_for_firm_lease)
    detour.mend()
    wait_for("the lease to be known", lambda: knows(routers[5], first.address))
    first.phone.leave()
    # The witness goes on running, since the address would rest for minutes while a router is away.
    shutil.copytree(witness.folder / "state", witness.folder / "old")
    wait_for("the lease to run out", lambda: not knows(routers[5], first.address), timeout=60)

    owner, peer = Owner(net, routers[5]), net.phone("peer", routers[3])
    wait_for("the address to end its rest", lambda: any(
        owner.try_for_firm_lease(first.address) and owner.address == first.address for _ in rounds()), 60)
    peer.lease()
    first.phone.run(f"ip link set wlan0 address {first.station.mac}")
    first.phone.mac = first.station.mac
    first.phone.associate(routers[8])
    assert owner.renews()
    witness.kill()
    shutil.rmtree(witness.folder / "state")
    shutil.move(witness.folder / "old", witness.folder / "state")
    witness.start()
    wait_for("the old lease to come back, or be dropped", lambda: "ready" in witness.daemon.output() or any(
        lease["phone"] == first.station.mac for lease in routers[8].ctl("leases")))
    besiege(net, owner, routers[8], peer, former=first.phone)
    assert_still_served(owner, routers[5], peer)


@pytest.mark.long
def test_a_dead_lease_from_a_backup_that_has_lost_does_not_win_after_a_blackout(net: Network) -> None:
    routers = net.ring(QUORUM + 1)
    net.start(*routers)
    time.sleep(CLOCKS_APART_S)  # so that the dead lease has the higher generation
    first = Owner(net, routers[0], "first")
    wait_for("a firm lease", first.try_for_firm_lease)
    first.phone.leave()
    kill_at_once(routers)
    shutil.copytree(routers[0].folder / "state", routers[0].folder / "backup")
    for router in routers:
        shutil.rmtree(router.folder / "state")
    net.start(*routers)

    owner, peer = Owner(net, routers[5]), net.phone("peer", routers[3])
    owner.address = first.address
    wait_for("the same address, firmly", lambda: any(owner.renews() for _ in rounds()), 60)
    routers[0].run(BUILD / "tidemeshctl", "restore", "backup")
    wait_for("the loser to be saved", lambda: octets(first.station.mac) in (
        routers[5].folder / "state/leases").read_bytes())
    kill_at_once(routers)
    net.start(*routers)
    peer.lease()
    assert holders(routers[0], owner.address) == [owner.station.mac]
    assert_still_served(owner, routers[0], peer)


def test_a_decline_spares_the_lease_that_a_router_with_a_lagging_clock_grants_after_it(net: Network) -> None:
    lagging, other = net.line(2)
    net.start(lagging, other)
    phone = Owner(net, lagging)
    address = phone.station.ask(DISCOVER).address
    lagging.kill()
    net.links[0].cut()
    time.sleep(CLOCKS_APART_S)
    phone.phone.associate(other)
    assert phone.station.ask(REQUEST, address).kind == ACK
    phone.station.send_dhcp(DECLINE, address)
    wait_for("the decline", lambda: not holders(other, address))

    net.start(lagging)
    phone.phone.associate(lagging)
    assert phone.station.ask(DISCOVER).address == address
    net.links[0].mend()
    wait_for("the later lease to cross", lambda: holders(other, address))
    assert holders(lagging, address) == [phone.station.mac]
