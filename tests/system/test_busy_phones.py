"""A phone that browses has many connections, and some are always being opened. None may lose its exit."""

import contextlib
import select
import time

import pytest

from rig import Network
from rig.border import SERVER
from rig.providers import Call, Providers, connect
from rig.waiting import repeating

PAGE = 200  # connections


def test_a_large_page_during_a_short_cut_costs_no_idle_connection_or_call_its_exit(net: Network) -> None:
    district = Providers(net)
    phone, server, lost = district.start(), district.server, district.borders[0]
    with contextlib.ExitStack() as stack:
        keep = stack.enter_context
        call = keep(contextlib.closing(Call(server, SERVER, phone)))
        idle = [[keep(end) for end in connect(server, SERVER, phone)] for _ in range(PAGE)]
        listener = keep(server.socket())
        listener.bind((SERVER, 0))
        listener.listen(PAGE)
        listener.settimeout(10)

        net.cut_off(lost)
        district.wait_for_exit(phone, *district.borders[1:])
        for _ in range(PAGE):
            near = keep(phone.socket())
            near.setblocking(False)
            near.connect_ex(listener.getsockname())
        for _ in range(20):
            keep(listener.accept()[0])
        time.sleep(1.5)
        district.mend_links()
        district.wait_for_exit(phone, lost)

        for near, far in idle:
            near.send(b"?")
            assert far.recv(1) == b"?"
        with repeating(call.step, 0.02):
            call.wait_for_progress("the cut")


@pytest.mark.long
@pytest.mark.parametrize("habit", ["sends", "silent"])
def test_a_walkers_connection_is_ended_when_its_provider_stays_dead(net: Network, habit: str) -> None:
    district = Providers(net)
    phone = district.start()
    near, far = connect(district.server, SERVER, phone)
    with near, far:
        district.set_provider(district.borders[0], up=False)
        for step in range(1, 5):
            if select.select([near], [], [], 12)[0]:
                break
            phone.roam(district.lamps[step % 3])
        with pytest.raises(ConnectionResetError):
            if habit == "sends":
                near.send(b"still there?")
            near.recv(1)
