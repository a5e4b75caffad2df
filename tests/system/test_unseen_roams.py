"""While a daemon is stopped, its kernel must tell a new flow from one that a phone brings back."""

import contextlib
import time
from typing import Iterator

import pytest

from rig import GATEWAY, GATEWAY_MAC, Network, Phone, Router
from rig.border import SERVER
from rig.packets import Capture, arp_request
from rig.providers import Call, Providers
from rig.waiting import repeating


@contextlib.contextmanager
def killed(router: Router) -> Iterator[None]:
    router.kill()
    yield
    router.start()


def walk(district: Providers, phone: Phone, to: Router, nearest: Router) -> None:
    phone.roam(to)
    phone.pin_gateway()
    district.wait_for_exit(phone, nearest)
    Call(district.server, SERVER, phone, insists=True).close()


@pytest.mark.parametrize("fault", ["paused", "killed"])
@pytest.mark.parametrize("sign", ["arp", "association"])
def test_a_call_keeps_its_exit_when_its_phone_returns_to_a_stopped_daemon(
        net: Network, fault: str, sign: str) -> None:
    district = Providers(net)
    phone, border = district.start(), district.borders[0]
    walk(district, phone, border, border)
    with contextlib.ExitStack() as stack:
        with border.paused() if fault == "paused" else killed(border):
            walk(district, phone, district.lamps[1], district.borders[1])
            call = stack.enter_context(contextlib.closing(Call(district.server, SERVER, phone, insists=True)))
            phone.leave()
            phone.associate(border)
            phone.pin_gateway()
            air = Capture(phone)
            if sign == "arp":
                air.send(GATEWAY_MAC, phone.mac, *arp_request(phone.mac, phone.address, GATEWAY))
            else:
                phone.send_layer_2_update()
                time.sleep(1)  # So the call is too quiet to pass for one.
            call.step()
        net.settle(*district.routers)
        with repeating(call.step, 0.02):
            call.wait_for_progress("the daemon's return")


def test_a_phone_that_only_checks_its_gateway_opens_a_udp_flow_while_no_daemon_runs(net: Network) -> None:
    district = Providers(net)
    phone, border = district.start(), district.borders[0]
    walk(district, phone, border, border)
    border.kill()
    phone.ask_for_gateway()
    Call(district.server, SERVER, phone, insists=True).close()
