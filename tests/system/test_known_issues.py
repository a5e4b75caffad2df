"""Open bugs that only real daemons show. Each test states what should happen, and is expected to fail."""

import contextlib
import json
from typing import Any, Iterator

import pytest

from rig import BUILD, GATEWAY, Network, Router, wait_for
from rig.tracing import traced


@contextlib.contextmanager
def setting_up() -> Iterator[None]:
    """A failure in here is not the expected one."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the test did not reach its subject") from error


def history(keeper: Router, address: str) -> Any:
    return json.loads(keeper.attempt(BUILD / "tidemeshctl", "--json", "history", address).stdout)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost router may be serving beyond a cut")
def test_history_is_certain_of_its_own_phone_though_a_router_has_died(net: Network) -> None:
    with setting_up():
        keeper, _, lamp = routers = net.line(3)
        keeper.settings["history_days"] = 7
        net.start(*routers)
        phone = net.phone("phone", keeper)
        address = phone.lease()
        wait_for("the record", lambda: bool(history(keeper, address)["phone"] == phone.mac))
        lamp.kill()
        wait_for("its loss", lambda: keeper.number("routers") == 2)
    with contextlib.suppress(AssertionError):
        wait_for("a doubt", lambda: not history(keeper, address)["recorded"], timeout=5)
    wait_for("certainty", lambda: bool(history(keeper, address)["recorded"]), timeout=15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a location carries no MAC address")
def test_history_names_a_station_that_set_its_address_by_hand(net: Network) -> None:
    with setting_up():
        keeper, lamp = routers = net.line(2)
        keeper.settings["history_days"] = 7
        net.start(*routers)
        station = net.phone("station", lamp)
        station.run("ip address add 100.64.7.7/14 dev wlan0")
        station.wait_to_ping(GATEWAY)
        wait_for("the record", lambda: "no lease" in (history(keeper, "100.64.7.7")["doubt"] or ""))
    answer = history(keeper, "100.64.7.7")
    assert station.mac in (answer["phone"], answer["likely"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the restart file is written in the event loop")
def test_the_event_loop_touches_no_file_beside_the_control_socket(net: Network) -> None:
    with setting_up():
        router, other = net.line(2)
        net.start(router)
        with traced(router, "-e", "trace=%file,%desc") as record:
            net.start(other)
            net.settle(router, other)
            net.phone("phone", router).lease()
    assert [call for call in record.read_text().splitlines() if "/run/tidemesh/control." in call] == []
