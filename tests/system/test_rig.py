"""The rig itself: other tests are only as good as its loss, its roams and its isolation."""

import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Callable

import pytest

from rig import BUILD, Network, Router, wait_for


def test_loss_is_applied_in_one_direction(net: Network) -> None:
    a, b = net.node("a"), net.node("b")
    link = net.link(a, b)
    a.run("ip address add 192.0.2.1/24 dev to-b")
    b.run("ip address add 192.0.2.2/24 dev to-a")
    a.wait_to_ping("192.0.2.2")
    link.set_loss(0.3, 0)
    assert 550 < a.attempt("ping -n -c1000 -i0.002 -W0.2 192.0.2.2").stdout.count("bytes from") < 850
    link.cut()
    assert not a.pings("192.0.2.2")
    link.mend()
    a.wait_to_ping("192.0.2.2")


def test_a_cut_stops_the_packets_that_routers_forward_for_phones(net: Network) -> None:
    routers = net.line(2)
    net.start(*routers)
    near, far = (net.phone(f"at-{router.name}", router) for router in routers)
    near.lease()
    near.wait_to_ping(far.lease())
    with routers[0].paused(), routers[1].paused():  # so that the routes stay
        net.links[0].cut()
        assert not near.pings(far.address)


def test_a_phone_hears_only_the_router_that_it_is_at(net: Network) -> None:
    first, second = net.line(2)
    phone = net.phone("phone", first)
    for host, (node, interface) in enumerate([(first, "br-guest"), (second, "br-guest"), (phone, "wlan0")], 1):
        node.run(f"ip address add 192.0.2.{host}/24 dev {interface}")
    phone.wait_to_ping("192.0.2.1")
    assert not phone.pings("192.0.2.2")
    phone.roam(second)
    phone.wait_to_ping("192.0.2.2")
    assert not phone.pings("192.0.2.1")


@pytest.mark.parametrize("use", [Router.stop, Router.reload, lambda it: it.run(BUILD / "tidemeshctl", "bans")],
                         ids=["stop", "reload", "question"])
def test_a_daemon_that_starts_slowly_is_waited_for(net: Network, use: Callable[[Router], object]) -> None:
    router, _ = net.line(2)
    router.program = ["sh", "-c", 'sleep 1; exec "$@"', "sh", *router.program]
    for _run in ["the first", "over the socket that a killed one has left"]:
        router.start()
        use(router)
        router.daemon.wait_for_output("started as")
        router.kill()


def test_the_last_words_begin_with_a_program_that_crashed(net: Network) -> None:
    node = net.node("a")
    node.spawn("broken", "sh", "-c", "ulimit -c 0; echo one; echo two; echo two; kill -ABRT $$").wait()
    node.spawn("sound", "sh", "-c", "echo later; exec sleep 600").wait_for_output("later")
    assert net.last_words().splitlines() == ["last of a/broken.0 (ended with -6): two < one",
                                             "last of a/sound.1 (running): later"]


def test_system_folders_are_private(net: Network) -> None:
    node = net.node("a")
    for folder in ["/etc", "/var/lib", "/run"]:
        path = Path(folder, net.folder.name)
        node.run("touch", path)
        assert not path.exists()


def test_a_node_sees_no_interface_of_the_machine_and_mounts_no_sysfs(net: Network) -> None:
    node = net.node("a")
    assert node.run("ls /sys/class/net") == ""
    assert int(node.run("stat --format %d /sys")) == Path("/sys").stat().st_dev


def test_processes_die_with_a_killed_test(tmp_path: Path) -> None:
    script = ("import pathlib, sys, time, rig\n"
              "node = rig.Node('a', pathlib.Path(sys.argv[1]))\n"
              "print(node.spawn('sleep', 'sleep 600').pid, flush=True)\n"
              "time.sleep(600)\n")
    with subprocess.Popen([sys.executable, "-c", script, tmp_path / "a"], cwd=Path(__file__).parent,
                          stdout=subprocess.PIPE) as test:
        assert test.stdout
        namespace = f"/proc/{int(test.stdout.readline())}/ns/net"
        assert os.path.exists(namespace)
        test.send_signal(signal.SIGKILL)
    wait_for("the process to die", lambda: not os.path.exists(namespace))
