"""A district with three borders, each with a NAT of its own, and connections that show which they left by."""

import contextlib
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Iterator

from .border import POOL6, SERVER, SERVER6, add_border, add_internet, put_behind_a_modem
from .network import Link, Network
from .node import Node
from .phone import Phone
from .router import Router
from .transfer import Transfer
from .waiting import repeating, wait_for

# Its header alone. It leaves by the border that a new TCP connection would take.
DNS_QUERY = bytes.fromhex("0000 0100 0001 0000 0000 0000")


def family_of(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def connect(server: Node, address: str, client: Node) -> tuple[socket.socket, socket.socket]:
    """The client's end and the server's."""
    with server.socket(family_of(address)) as listener:
        listener.bind((address, 0))
        listener.listen()
        near = client.socket(family_of(address))
        near.settimeout(10)
        near.connect(listener.getsockname())
        far, _ = listener.accept()
    far.settimeout(10)
    return near, far


def seen_as(server: Node, client: Node, port: int = 53) -> str | None:
    """The public address of a new flow, if that is answered at once. To another port it is taken for a call."""
    with server.socket(kind=socket.SOCK_DGRAM) as far, client.socket(kind=socket.SOCK_DGRAM) as near:
        far.bind((SERVER, port))
        for end in [near, far]:
            end.settimeout(0.1)
        with contextlib.suppress(OSError):
            near.sendto(DNS_QUERY, far.getsockname())
            caller = far.recvfrom(1)[1]
            far.sendto(b"!", caller)
            near.recv(1)
            return str(caller[0])
    return None


class Call:
    """A datagram each way at every step. As in a real call, the server hears only the address that began it."""

    def __init__(self, server: Node, address: str, phone: Node, insists: bool = False) -> None:
        """If it insists, it repeats its first datagram as a handshake does."""
        self._server = server
        self.near, self.far = (node.socket(family_of(address), socket.SOCK_DGRAM) for node in [phone, server])
        self.far.bind((address, 0))
        self.far.settimeout(5)
        self.near.connect(self.far.getsockname())

        def begin() -> bool:
            self.near.send(b"-1")
            return not insists or bool(select.select([self.far], [], [], 0.4)[0])

        wait_for("the call's first datagram to get out", begin)
        caller = self.far.recvfrom(9)[1]
        self.far.connect(caller)
        # For the socket that may_move() adds. Until the port was bound, this would have let calls share one.
        self.far.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.client_seen_as: str = caller[0]
        self.error: OSError | None = None
        self.sent = 0
        self.answered: set[int] = set()
        self.answered_elsewhere = 0
        for end in [self.near, self.far]:
            end.setblocking(False)

    def step(self) -> None:
        try:
            self.near.send(str(self.sent).encode())
            self.sent += 1
            with contextlib.suppress(BlockingIOError):
                while True:
                    self.far.send(self.far.recv(20))
            with contextlib.suppress(BlockingIOError):
                while True:
                    if answer := self.near.recv(20):
                        self.answered.add(int(answer))
                    else:
                        self.answered_elsewhere += 1
        except OSError as error:
            self.error = self.error or error

    def wait_for_progress(self, after: str) -> None:
        since = self.sent
        wait_for(f"the call to go on after {after}",
                 lambda: self.error or any(number in self.answered for number in range(since, self.sent)))
        # A datagram that left by another border draws "port unreachable".
        assert not self.error, f"the call broke after {after}: {self.error}"

    @contextlib.contextmanager
    def may_move(self) -> Iterator[None]:
        """In this block the server also answers other addresses, with nothing, and that is no progress."""
        def answer() -> None:
            with contextlib.suppress(BlockingIOError):
                while True:
                    others.sendto(b"", others.recvfrom(20)[1])

        with self._server.socket(self.far.family, socket.SOCK_DGRAM) as others:
            others.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            others.bind(self.far.getsockname())
            others.setblocking(False)
            with repeating(answer, 0.02):
                yield

    def wait_to_move(self) -> None:
        before = self.answered_elsewhere
        wait_for("the call to go on by another border", lambda: self.answered_elsewhere > before)

    def wait_to_go_back(self, after: str) -> None:
        """For a second on end, every datagram must come from the address that began the call."""
        def stays() -> bool:
            before = self.answered_elsewhere
            self.wait_for_progress(after)
            time.sleep(1)
            return self.answered_elsewhere == before

        wait_for(f"the call to stay at its exit after {after}", stays)

    def close(self) -> None:
        self.near.close()
        self.far.close()


@contextlib.contextmanager
def calling(server: Node, address: str, phone: Node) -> Iterator[Call]:
    with contextlib.closing(Call(server, address, phone)) as call, repeating(call.step, 0.02):
        call.far.send(b"-1")  # A flow that has had no answer may still take another exit.
        yield call


@dataclass
class Connections:
    each: list[Transfer | Call]

    def wait_for_progress(self, after: str) -> None:
        for connection in self.each:
            connection.wait_for_progress(after)

    @contextlib.contextmanager
    def parted_from_their_exits(self, by: str) -> Iterator[None]:
        """The calls may move in this block, which must mend what it breaks. They must then go back."""
        calls = [call for call in self.each if isinstance(call, Call)]
        with contextlib.ExitStack() as stack:
            for call in calls:
                stack.enter_context(call.may_move())
            yield
            with ThreadPoolExecutor(len(calls)) as threads:
                list(threads.map(Call.wait_to_go_back, calls, [by] * len(calls)))


class Providers:
    """A ring of borders and a ring of lampposts, with a link from each lamppost to the border of its number.

    The IPv6 prefix is routed to the last border alone."""

    def __init__(self, net: Network, **settings: object) -> None:
        self.net, self.server = net, add_internet(net)
        settings["ipv6"] = POOL6
        self.borders = [add_border(net, self.server, f"b{index}", 11 + index, **settings) for index in range(3)]
        self.lamps = net.ring(3, 0, **settings)
        for index, border in enumerate(self.borders):
            put_behind_a_modem(self.server, border, 11 + index)
            net.give_access(border)
            net.link(border, self.lamps[index])
            net.link(border, self.borders[index - 1])
        self.routers = self.borders + self.lamps

    def start(self) -> Phone:
        """Gives a phone at the first lamppost."""
        self.net.start(*self.routers)
        for lamp, border in zip(self.lamps, self.borders):
            self.wait_for_exit(lamp, border)
        phone = self.net.phone("phone", self.lamps[0])
        phone.lease(renew=True)
        phone.address6()
        phone.wait_to_ping(SERVER6)
        self.wait_for_exit(phone, self.borders[0])
        return phone

    def set_provider(self, border: Router, up: bool) -> None:
        """The border's cable keeps its carrier."""
        Link(border, "wan0", self.server, border.name).set_loss(0 if up else 1)

    def public_address(self, border: Router) -> str:
        return f"198.51.100.{11 + self.borders.index(border)}"

    def wait_for_exit(self, client: Node, *borders: Router) -> float:
        """Gives the seconds until a new flow worked by one of these."""
        start = time.monotonic()
        wait_for(f"new flows to leave by {[border.name for border in borders]}",
                 lambda: seen_as(self.server, client) in list(map(self.public_address, borders)))
        return time.monotonic() - start

    def wait_for_exit_of_calls(self, client: Node, *borders: Router) -> float:
        """And then for that of other flows. Calls are not shared by load, and follow a roam only after 5 s."""
        start = time.monotonic()
        wait_for(f"new calls to leave by {[border.name for border in borders]}",
                 lambda: seen_as(self.server, client, 0) in list(map(self.public_address, borders)))
        self.wait_for_exit(client, *borders)
        return time.monotonic() - start

    def mend_links(self) -> None:
        for link in self.net.links:
            link.mend()

    @contextlib.contextmanager
    def connections(self, client: Node) -> Iterator[Connections]:
        """A download and a call in each family."""
        with contextlib.ExitStack() as stack:
            made = Connections([])
            for address in [SERVER, SERVER6]:
                made.each.append(stack.enter_context(calling(self.server, address, client)))
                made.each.append(stack.enter_context(Transfer(self.server, address, client)))
            made.wait_for_progress("the start")
            yield made
