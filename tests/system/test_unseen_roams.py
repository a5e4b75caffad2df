"""While a daemon is stopped, its kernel must tell a new flow from one that a phone brings back."""

import contextlib
import socket
import time
from typing import Iterator

import pytest

from rig import Network, Phone, Router, wait_for
from rig.border import SERVER
from rig.providers import Call, Providers
from rig.waiting import repeating


@contextlib.contextmanager
def killed(router: Router) -> Iterator[None]:
    router.kill()
    yield
    router.start()


def phone_at_a_border(district: Providers) -> tuple[Phone, Router]:
    phone, border = district.start(), district.borders[0]
    phone.roam(border)
    district.wait_for_exit(phone, border)
    Call(district.server, SERVER, phone).close()  # So the border has been handed all the phone's flows.
    return phone, border


@pytest.mark.parametrize("fault", ["paused", "killed"])
@pytest.mark.parametrize("sign", ["arp", "association"])
def test_a_call_keeps_its_exit_when_its_phone_returns_to_a_stopped_daemon(net: Network, fault: str, sign: str) -> None:
    district = Providers(net)
    phone, border = phone_at_a_border(district)
    with contextlib.ExitStack() as stack:
        with border.paused() if fault == "paused" else killed(border):
            phone.roam(district.lamps[1])
            district.wait_for_exit(phone, district.borders[1])
            call = stack.enter_context(contextlib.closing(Call(district.server, SERVER, phone)))
            phone.pin_gateway()
            phone.roam(border)
            if sign == "association":
                phone.send_layer_2_update()
                time.sleep(1)  # So the call is too quiet to pass for one.
            call.step()
        net.settle(*district.routers)
        with repeating(call.step, 0.02):
            call.wait_for_progress("the daemon's return")


def test_a_phone_that_only_checks_its_gateway_opens_a_udp_flow_while_no_daemon_runs(net: Network) -> None:
    district = Providers(net)
    phone, border = phone_at_a_border(district)
    border.kill()
    with district.server.socket(kind=socket.SOCK_DGRAM) as far, phone.socket(kind=socket.SOCK_DGRAM) as near:
        far.bind((SERVER, 0))
        far.settimeout(0.4)

        def handshake_arrives() -> bool:
            near.sendto(b"hello", far.getsockname())
            with contextlib.suppress(TimeoutError):
                return bool(far.recv(9))
            return False

        phone.ask_for_gateway()
        wait_for("the handshake to get out", handshake_arrives)
