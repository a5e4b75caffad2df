"""A connection whose translation is gone can never go on, so its phone is told."""

from typing import Callable

import pytest

from rig import Network, Router
from rig.border import SERVER
from rig.providers import Providers, connect


def change_address(border: Router) -> None:
    """The kernel forgets the translations of an interface that goes down."""
    border.run("ip -batch -", stdin="link set wan0 down\naddress flush dev wan0\nlink set wan0 up\n"
               f"address add 198.51.100.77 peer {SERVER} dev wan0\nroute add default via {SERVER}\n")


def reboot(border: Router) -> None:
    border.kill()
    border.run(*border.program, "--config", border.configure(), "--clean")
    change_address(border)
    border.start()


@pytest.mark.parametrize("borders", [1, 3])
@pytest.mark.parametrize("fault", [change_address, reboot])
def test_a_border_resets_a_connection_whose_translation_it_has_lost(
        net: Network, borders: int, fault: Callable[[Router], None]) -> None:
    district = Providers(net)
    net.start(*district.borders[:borders], *district.lamps)
    phone = net.phone("phone", district.lamps[0])
    phone.lease(renew=True)
    district.wait_for_exit(phone, district.borders[0])
    near, far = connect(district.server, SERVER, phone)
    with near, far:
        fault(district.borders[0])
        phone.wait_to_ping(SERVER)
        near.settimeout(15)
        near.send(b"still there?")
        with pytest.raises(ConnectionResetError):
            near.recv(1)
