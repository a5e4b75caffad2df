"""Changing the pool and the program on every router together. The test plays the service manager."""

import re
import signal

import pytest

from rig import BUILD, Network, Transfer, holds_for, wait_for
from rig.switching import (HELD, SMALL, WIDE, install, restart_after_switch, running, stage_a_wider_pool,
                           start_as_it_is, tidemeshd)


@pytest.mark.long
def test_all_switch_together_and_those_that_were_off_follow(net: Network) -> None:
    district = net.ring(12, pool=SMALL)
    pier = [net.router(f"pier{number}", pool=SMALL) for number in range(2)]
    net.link(district[3], pier[0])
    net.link(pier[0], pier[1])
    desk, everyone = district[0], [*district, *pier]
    for router in everyone:
        install(router)
    net.start(*everyone)
    near, far, quiet, islander = phones = [net.phone(f"at-{at.name}", at)
                                           for at in [district[1], district[7], district[6], pier[1]]]
    held = {phone.lease(): phone.mac for phone in phones}
    near.wait_to_ping(far.address)

    for router in everyone[1:]:
        stage_a_wider_pool(router)
    refusal = desk.attempt(BUILD / "tidemeshctl", "switch", "wider")
    assert refusal.returncode == 2 and "1 of 14 routers have not staged wider, such as: r0" in refusal.stderr
    stage_a_wider_pool(desk)
    wait_for("all to be ready", lambda: [row["staged"] for row in desk.ctl("routers")] == ["wider"] * 14)

    district[10].kill()
    start_as_it_is(district[10])
    assert running(district[10]) == (SMALL, HELD)
    pier[0].kill()
    wait_for("the pier to be out of reach",
             lambda: [row["state"] for row in desk.ctl("routers")] == ["down"] * 2 + ["up"] * 12)

    with Transfer(near, near.address, far) as download:
        # This phone only ever answers, and there is no hostapd, so its router has to remember it.
        pings = near.spawn("ping", "ping", "-nD", "-i0.05", quiet.address)
        pings.wait_for_output("bytes from")
        assert desk.ctl("switch", "wider") == {"switching": 12, "left_behind": 0, "down": 2}
        restart_after_switch(*district)
        net.settle(*district)
        download.wait_for_progress("the switch")
        answered = pings.output().count("bytes from")
        wait_for("another answer", lambda: pings.output().count("bytes from") > answered)
        pings.stop(signal.SIGINT)
    times = [float(stamp) for stamp in re.findall(r"\[([\d.]+)\] \d+ bytes from", pings.output())]
    outage = max(after - before for before, after in zip(times, times[1:]))
    print(f"The longest silence was {outage:.2f} s.")
    assert outage < 5

    start_as_it_is(pier[0])
    restart_after_switch(*pier)
    net.settle(*everyone)
    assert {running(router) for router in everyone} == {(WIDE, "tidemeshd")}
    near.wait_to_ping(islander.address)
    assert {lease["address"]: lease["phone"] for lease in desk.ctl("leases") if lease["holder"]} == held
    near.wait_to_ping(net.phone("newcomer", pier[0]).lease())


def test_a_neighbour_with_the_new_pool_sets_nobody_off(net: Network) -> None:
    staged, newcomer = net.line(2, pool=SMALL)
    install(staged)
    net.start(staged)
    stage_a_wider_pool(staged)
    newcomer.start(pool=WIDE)
    staged.daemon.wait_for_output("different pool")
    holds_for("it waits for the order", staged.daemon.running, 4)


def test_only_a_change_that_is_checked_and_loses_no_address_is_staged(net: Network) -> None:
    router, _ = net.line(2, pool=SMALL)
    install(router)
    net.start(router)
    assert "not held" in tidemeshd(router, "--stage", "a")
    assert tidemeshd(router, "--hold") == "" and "held already" in tidemeshd(router, "--hold")
    for pool in ["100.64.0.0/23", "100.0.0.0/8", "10.0.0.0/16"]:
        router.configure(pool=pool)
        assert "would lose their addresses" in tidemeshd(router, "--stage", "a")
    router.configure(pool=WIDE)
    assert "a label is" in tidemeshd(router, "--stage", "a b")
    assert tidemeshd(router, "--stage", "a") == "" and router.ctl("status")["staged"] == "a"

    # A slip of the editor afterwards neither counts as ready nor stops the router.
    router.write("tidemesh.toml", "pool = ")
    assert router.ctl("status")["staged"] is None
    assert router.attempt(BUILD / "tidemeshctl", "switch", "a", "--force").returncode == 2
    router.kill()
    start_as_it_is(router)
    assert running(router) == (SMALL, HELD)

    router.configure()
    assert tidemeshd(router, "--stage", "a") == ""
    router.ctl("switch", "a")
    restart_after_switch(router)
    assert running(router) == (WIDE, "tidemeshd")
    assert tidemeshd(router, "--hold") == "" and "choose a new label" in tidemeshd(router, "--stage", "a")
    assert tidemeshd(router, "--release") == "" and not router.ctl("status")["held"]
