"""Debian's three DHCP clients. Each gets its own script and files, so it touches only its interface."""

import signal
from abc import ABC, abstractmethod
from dataclasses import dataclass

import pytest

from rig import GATEWAY, Capture, Network, Phone, Process, Router, wait_for

RESOLVER = "192.0.2.53"
PORTAL = "https://portal.example/api"
# Two routers grant half of this, which is the least that dhcpcd accepts.
LEASE_S = 40

# udhcpc has names of its own for the variables, and gives an unknown option in hex.
SCRIPT = """#!/bin/sh -e
if [ -z "$reason" ]; then
  reason=$1 new_ip_address=$ip new_subnet_mask=$subnet new_routers=$router new_domain_name_servers=$dns
  new_dhcp_lease_time=$lease new_portal=$(echo "$opt114" | busybox xxd -r -p)
fi
case $reason in BOUND|RENEW|REBIND|REBOOT|bound|renew) ;; *) exit 0 ;; esac
if ! ip -4 address show dev wlan0 | grep -qF "inet $new_ip_address/"; then
  ip -4 address flush dev wlan0
  ip address add "$new_ip_address/$new_subnet_mask" dev wlan0
fi
echo "$reason,$new_ip_address,$new_subnet_mask,$new_routers,$new_domain_name_servers,\
$new_dhcp_lease_time,$new_portal" >> "$(dirname "$0")/bindings"
"""


@dataclass
class Binding:
    reason: str
    address: str
    mask: str
    router: str
    resolver: str
    seconds: str
    portal: str


class Client(ABC):
    """Runs on the phone until the test ends."""

    def __init__(self, phone: Phone) -> None:
        self.phone = phone
        self.script = phone.write("script", SCRIPT, 0o700)
        self._bindings = phone.write("bindings", "")
        self.process = self._start()
        wait_for(f"a lease on {phone.name}", self.bindings)
        phone.address = self.bindings()[0].address

    def bindings(self) -> list[Binding]:
        return [Binding(*line.split(",")) for line in self._bindings.read_text().splitlines()]

    def next_binding(self) -> Binding:
        seen = len(self.bindings())
        self._prompt_renewal()
        return wait_for(f"{self.phone.name} to renew", lambda: self.bindings()[seen:])[0]

    @abstractmethod
    def _start(self) -> Process: ...

    def _prompt_renewal(self) -> None:
        """Most clients renew by themselves, at T1."""

    @abstractmethod
    def release(self) -> None: ...


class Dhclient(Client):
    def _start(self) -> Process:
        config = self.phone.write("dhclient.conf", (
            "option portal code 114 = text;\nrequest subnet-mask, routers, domain-name-servers, portal;\n"))
        self._command = ["dhclient", "-v", "-cf", str(config), "-sf", str(self.script),
                         "-lf", str(self.phone.write("leases", "")), "-pf", "/run/dhclient.pid", "wlan0"]
        return self.phone.spawn("dhclient", *self._command, "-d")

    def release(self) -> None:
        self.phone.run(*self._command, "-r")


class Dhcpcd(Client):
    """With rapid commit and RFC 5227's conflict probes."""

    def _start(self) -> Process:
        config = self.phone.write("dhcpcd.conf", (
            "duid\nnoipv4ll\nnodelay\ndefine 114 string portal\n"
            "option rapid_commit, domain_name_servers, portal\n"))
        return self.phone.spawn("dhcpcd", "dhcpcd", "-4Bd", "-f", config, "-c", self.script, "wlan0")

    def release(self) -> None:
        self.process.send(signal.SIGALRM)


class Udhcpc(Client):
    def _start(self) -> Process:
        return self.phone.spawn("udhcpc", "busybox", "udhcpc", "-f", "-i", "wlan0", "-s", self.script,
                                "-O", 114)

    def _prompt_renewal(self) -> None:
        """This client ignores T1, and stretches a short lease."""
        self.process.send(signal.SIGUSR1)

    def release(self) -> None:
        self.process.send(signal.SIGUSR2)


every_client = pytest.mark.parametrize("kind", [Dhclient, Dhcpcd, Udhcpc])


def holder(router: Router, address: str) -> str | None:
    return next((lease["phone"] for lease in router.ctl("leases")
                 if lease["address"] == address and lease["holder"]), None)


@every_client
def test_gets_a_lease_and_renews_and_releases_it_at_another_router(net: Network, kind: type[Client]) -> None:
    first, second = net.line(2, lease_s=LEASE_S, dns=[RESOLVER], portal=PORTAL)
    net.start(first, second)
    phone = net.phone("phone", first)
    client = kind(phone)
    settings = (phone.address, "255.252.0.0", GATEWAY, RESOLVER, str(LEASE_S // 2), PORTAL)
    assert client.bindings() in ([Binding(reason, *settings)] for reason in ["BOUND", "bound"])
    assert holder(second, phone.address) == phone.mac

    phone.roam(second)
    assert client.next_binding() in (Binding(reason, *settings) for reason in ["RENEW", "renew"])
    assert second.ctl("status")["counters"]["dhcp_acks"] >= 1
    phone.wait_to_ping(GATEWAY)

    client.release()
    wait_for("the release", lambda: bool(second.ctl("status")["phones"] == 0))
    for router in [first, second]:
        assert holder(router, settings[0]) == phone.mac, "the lease runs out by itself"


@every_client
def test_the_loser_of_a_conflict_is_renumbered(net: Network, kind: type[Client]) -> None:
    disputed = "100.64.7.7"
    routers = net.line(2, lease_s=LEASE_S)
    net.links[0].cut()
    for router in routers:
        net.start(router)
    phones = [net.phone(f"at-{router.name}", router) for router in routers]
    for phone, router in zip(phones, routers):
        phone.claim(disputed, router)
    clients = [kind(phone) for phone in phones]
    assert [client.phone.address for client in clients] == [disputed, disputed]

    net.links[0].mend()
    (winning_mac,) = {router.wait_for_winner() for router in routers}
    loser, winner = sorted(clients, key=lambda client: client.phone.mac == winning_mac)

    # With no hostapd to deauthenticate it, the loser learns from the NAK to its next renewal.
    assert winner.next_binding().address == disputed
    if loser.bindings()[-1].address == disputed:
        loser.next_binding()
    renumbered = loser.bindings()[-1].address
    assert renumbered != disputed
    winner.phone.wait_to_ping(renumbered)
    assert [holder(router, disputed) for router in routers] == [winner.phone.mac] * 2


def test_udhcpc_takes_an_offer_whose_checksum_comes_to_zero(net: Network) -> None:
    """One offer in 65,535 does, and so does each repeat of it. Here the resolver's address makes up the sum."""
    router, _ = net.line(2, dns=["198.18.0.0"])
    net.start(router)
    phone = net.phone("phone", router)
    phone.lose("wlan0", 1)
    capture = Capture(phone)
    client = phone.spawn("udhcpc", "busybox udhcpc -i wlan0 -s /bin/true -t 0 -T 1 -fq")

    def checksums_of_offers() -> list[bytes]:
        return [frame.data[40:42] for frame in capture.received(bytes.fromhex("63825363 350102"))]

    high, low = wait_for("an offer", checksums_of_offers)[0]
    router.reload(dns=[f"198.18.{high}.{low}"])
    wait_for("a sum of zero", lambda: checksums_of_offers()[-1].hex() in ["0000", "ffff"])
    phone.lose("wlan0", 0)
    client.wait_for_output("obtained")
