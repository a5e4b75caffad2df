"""Running the daemon: its file, signals, interfaces, disk and control socket."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from typing import Any

import pytest

from rig import BUILD, GATEWAY, KEY, SOURCE, Network, Router, holds_for, wait_for

NEW_KEY = "ab" * 32


def connect(router: Router) -> socket.socket:
    client = socket.socket(socket.AF_UNIX)
    client.settimeout(30)
    client.connect(f"/proc/{router.pid}/root/run/tidemesh/control")
    return client


def ask(router: Router, request: bytes) -> list[Any]:
    with connect(router) as client, client.makefile("rb") as lines:
        client.sendall(request)
        return [json.loads(line) for line in lines]


def neighbours_up(router: Router) -> int:
    return int(router.ctl("status")["neighbours"])


def reload(router: Router, outcome: str = "reloaded", **settings: object) -> None:
    before = router.daemon.output().count(outcome)
    router.reload(**settings)
    wait_for(f"{outcome!r} in the log", lambda: router.daemon.output().count(outcome) > before)


def kernel_state(router: Router) -> str:
    settings = router.attempt("sysctl --all --pattern ^net.ipv[46].(conf|ip_forward|nexthop)").stdout
    questions = ["ip -brief link", "ip -brief address", "ip route show table all", "ip rule", "ip -6 rule",
                 "ip nexthop", "ip neighbour show nud permanent", "tc filter show dev br-guest ingress",
                 "tc filter show dev to-r1 ingress", "tc filter show dev to-r1 egress"]
    isolated = json.loads(router.run("bridge -json -details link show dev wlan0"))[0]["isolated"]
    return f"{settings}{isolated}\n" + "".join(router.run(question) for question in questions)


def test_check_names_the_fault_and_changes_nothing(net: Network) -> None:
    router, _ = net.line(2)
    assert "is valid" in router.run(*router.program, "--check", "--config", router.configure())
    path = router.configure(lease_s="an hour")
    line = path.read_text().splitlines().index('lease_s = "an hour"') + 1
    refusal = router.attempt(*router.program, "--check", "--config", path)
    assert refusal.returncode == 2 and refusal.stderr.startswith(f"{path}:{line}: lease_s: must be")
    assert "tidemesh0" not in router.run("ip link")


def test_check_warns_of_no_resolver_and_a_missing_access_interface(net: Network) -> None:
    router, _ = net.line(2)

    def warnings(**settings: object) -> str:
        done = router.attempt(*router.program, "--check", "--config", router.configure(**settings))
        assert done.returncode == 0
        return done.stderr

    assert "warning: dns is empty" in warnings()
    assert warnings(dns=["192.0.2.53"]) == ""
    assert "warning: access: there is no interface br-gust" in warnings(access="br-gust")
    assert warnings(access=None, dns=None) == ""


def test_the_documented_recipe_makes_a_key_and_then_a_second(net: Network) -> None:
    router, _ = net.line(2, key_file="/etc/tidemesh/key")
    recipe, = {found for page in ["docs/operating.md", "docs/configuration.md", "packaging/tidemesh.toml"]
               for found in re.findall(r"\(umask 077; .*?key\)", (SOURCE / page).read_text())}
    router.run("sh", "-ec", f"mkdir -p /etc/tidemesh; {recipe}; {recipe}")
    assert len(set(router.run("cat /etc/tidemesh/key").split())) == 2
    router.run(*router.program, "--check", "--config", router.configure())


def test_a_reload_takes_good_settings_and_refuses_bad_ones(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    phone = net.phone("phone", router)
    reload(router, lease_s=100, log_movements=True)
    reload(router, "keeping the old settings", lease_s=20, colour="blue")
    reload(router, "a change of pool needs a restart", colour=None, pool="10.0.0.0/16")
    phone.lease()
    assert 20 < router.ctl("find", phone.mac)[0]["remaining_s"] <= 100
    assert f"phone={phone.mac}" in router.daemon.output()


def test_keys_rotate_with_no_outage(net: Network) -> None:
    routers = net.line(2)
    net.start(*routers)
    for keys in [[KEY, NEW_KEY], [NEW_KEY]]:
        for router in routers:
            router.write("key", "\n".join(keys))
            reload(router)
            holds_for("the link is up", lambda: all(map(neighbours_up, routers)), 1.5)
    assert not any("neighbour_down" in router.daemon.output() for router in routers)
    routers[0].write("key", KEY)
    reload(routers[0])
    wait_for("the old key to be refused", lambda: not neighbours_up(routers[1]))


def test_interfaces_may_come_late_go_and_come_again(net: Network) -> None:
    late, steady = net.router("late", access=False), net.router("steady")
    late.mesh.append("radio")
    steady.mesh.append("radio")
    late.start(access="wlan0")
    steady.start()
    late.daemon.wait_for_output("waiting for radio")
    steady.daemon.wait_for_output("waiting for radio")
    peer, phone = net.phone("peer", steady), net.phone("phone", steady)
    net.air.add_bridge("late")
    phone.associate(late)
    for _ in range(2):
        net.wire(late, "radio", steady, "radio")
        net.wire(late, "wlan0", net.air, "ap-late")
        net.air.run("ip link set ap-late master late")
        net.settle(late, steady)
        phone.lease()
        phone.wait_to_ping(peer.lease())
        late.run("ip -batch -", stdin="link delete radio\nlink delete wlan0\n")
        wait_for("the neighbour to go", lambda: not neighbours_up(late))
        wait_for("both to be down", lambda: not any(each["up"] for each in late.ctl("status")["interfaces"]))


def test_clean_leaves_no_queue_but_those_that_others_made_or_use(net: Network) -> None:
    _, router, _ = net.line(3)
    made, used = router.mesh
    router.run(f"tc qdisc add dev {made} clsact")
    net.start(router)
    router.run(f"tc filter add dev {used} egress prio 200 u32 match u32 0 0")
    assert router.run("tc qdisc").count("clsact") > 2
    router.stop()
    router.run(*router.program, "--clean", "--config", router.configure())
    assert {line.split()[4] for line in router.run("tc qdisc").splitlines() if "clsact" in line} == {made, used}


def test_clean_restores_the_kernel_even_after_a_crash(net: Network) -> None:
    router, neighbour = net.line(2, ipv6="2001:db8::/46")
    router.sysctl("net.ipv4.conf.all.rp_filter", 1)
    wait_for("the kernel to give all three interfaces their link-local addresses",
             lambda: router.run("ip -6 route show table local").count("local fe80") == 3)
    before = kernel_state(router)
    net.start(router, neighbour)
    net.phone("far", neighbour).lease()
    router.kill()
    router.start()
    net.settle(router, neighbour)
    clean = [*router.program, "--clean", "--config", router.configure()]
    assert router.attempt(*clean).returncode == 1, "it cleaned under a running daemon"
    router.stop()
    assert kernel_state(router) != before
    router.run(*clean)
    assert kernel_state(router).splitlines() == before.splitlines()


def test_clean_restores_the_kernel_though_the_disk_hangs(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    net.phone("phone", router).lease()
    router.kill()
    (router.folder / "state/leases").unlink()
    os.mkfifo(router.folder / "state/leases")
    router.spawn("clean", *router.program, "--clean", "--config", router.configure())
    wait_for("the hub to go", lambda: "tidemesh0" not in router.run("ip link"))
    assert "100.64." not in router.run("ip route show table all")


def test_a_daemon_short_of_processor_time_stays_in_the_mesh(net: Network) -> None:
    first, starved, last = net.line(3)
    net.start(first, starved, last)
    still, walker = net.phone("still", first), net.phone("walker", first)
    still.lease()
    walker.lease()
    for router in [last, starved, first]:
        walker.roam(router)
        for _ in range(20):
            starved.daemon.send(signal.SIGSTOP)
            time.sleep(0.04)
            starved.daemon.send(signal.SIGCONT)
            time.sleep(0.005)
        still.wait_to_ping(walker.address)
    assert not {"pauses", "neighbour_downs"} & starved.ctl("status")["counters"].keys()


def test_a_second_daemon_is_refused_and_harms_nothing(net: Network) -> None:
    router, other = net.line(2)
    net.start(router)
    phone = net.phone("phone", router)
    phone.lease()
    twin = router.attempt(*router.program, "--config", router.configure())
    assert twin.returncode == 1 and "6696" in twin.stderr
    lodger = other.attempt(*other.program, "--config", other.configure(state_dir=router.folder / "state"))
    assert lodger.returncode == 1 and "another tidemeshd is using" in lodger.stderr
    assert phone.pings(GATEWAY) and router.hosts(phone.address)


def test_a_failing_disk_is_reported_and_loses_nothing(net: Network) -> None:
    router, _ = net.line(2, state_dir="/run/flash/state")
    router.run("mkdir /run/flash")
    router.run("mount -t tmpfs -o size=64k,ro tmpfs /run/flash")
    net.start(router)

    def refused_then_served(name: str, cause: str, *cure: str) -> str:
        phone = net.phone(name, router)
        client = phone.spawn("udhcpc", "busybox udhcpc -i wlan0 -s /bin/true -fq -t 60 -T 1")
        wait_for(cause, lambda: cause in router.ctl("status")["disk_error"])
        assert client.running(), "a lease was acknowledged but not saved"
        router.run(*cure)
        assert client.wait(60) == 0 and router.ctl("status")["disk_error"] == ""
        return phone.mac

    macs = {refused_then_served("first", "Read-only", "mount -o remount,rw /run/flash")}
    # Lengthening the file to the end of its page leaves no room for even a short entry.
    router.stop()
    router.run("truncate --size %4096 /run/flash/state/leases")
    # The daemon would remove this to make room.
    router.run("rm -f /run/flash/state/table")
    router.attempt("dd if=/dev/zero of=/run/flash/ballast")
    net.start(router)
    macs.add(refused_then_served("second", "No space", "rm /run/flash/ballast"))
    router.kill()
    net.start(router)
    assert {lease["phone"] for lease in router.ctl("leases")} == macs


def test_monitor_find_and_metrics_follow_a_phone(net: Network) -> None:
    here, there = net.line(2, metrics_listen="127.0.0.1:9641")
    net.start(here, there)
    monitor = here.spawn("monitor", BUILD / "tidemeshctl", "--json", "monitor", "--kinds", "lease,location")
    monitor.wait_for_output("monitoring")
    phone = net.phone("phone", here)
    phone.lease()
    phone.roam(there)
    router_id = there.ctl("status")["id"]
    monitor.wait_for_output(router_id)
    events = [json.loads(line) for line in monitor.output().splitlines()[1:]]
    assert {(event["kind"], event["address"]) for event in events} == {("lease", phone.address),
                                                                       ("location", phone.address)}
    assert phone.mac not in here.daemon.output() and phone.address not in here.daemon.output()

    wait_for("a next hop", lambda: "%to-r1" in here.run(BUILD / "tidemeshctl", "find", phone.address))
    assert router_id in here.run(BUILD / "tidemeshctl", "find", phone.mac.upper())
    assert here.attempt(BUILD / "tidemeshctl", "find", "192.0.2.1").returncode == 1
    assert here.attempt(BUILD / "tidemeshctl", "find", "nonsense").returncode == 2
    for command, text in [("status", "ready"), ("neighbours", "%to-r1"), ("routes", router_id),
                          ("leases", phone.mac), ("conflicts", "WINNER"), ("metrics", "\ntidemesh_leases 1\n")]:
        assert text in here.run(BUILD / "tidemeshctl", command)
    assert "\ntidemesh_routers 2\n" in here.run("busybox wget -qO- http://127.0.0.1:9641/metrics")

    number = int.from_bytes(socket.inet_aton(phone.address), "big")
    for sample, lines in [(number, 2), (number + 1, 1)]:
        assert len(ask(here, b'{"command":"leases","sample":%d}\n' % sample)) == lines


def test_bad_and_idle_clients_do_not_disturb_the_daemon(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    for request in [b"\n", b"status\n", b"\xff\xfe\n", b"[" * 4096, b'{"command":7}\n', b'{"command":"fly"}\n',
                    b'{"command":"leases","sample":0}\n', b'{"command":"monitor","kinds":["weather"]}\n',
                    b'{"command":"find","what":{}}\n']:
        assert list(ask(router, request)[0]) == ["error"], request
    for _ in range(40):
        with connect(router) as leaver:
            leaver.sendall(b'{"command":"monitor"}\n')
            assert b"monitoring" in leaver.recv(4096)
    idlers = [connect(router) for _ in range(20)]
    assert ask(router, b'{"command":"status"}\r\n')[0]["ready"]
    for idler in idlers:
        idler.close()
    assert router.daemon.stop(signal.SIGINT) == 0


@pytest.mark.parametrize("word, message", [("history", "history needs an argument: An IP or MAC address"),
                                           ("bottom", "bottom is no command")])
def test_a_mistaken_command_is_explained(word: str, message: str) -> None:
    done = subprocess.run([BUILD / "tidemeshctl", word], capture_output=True, text=True)
    assert done.returncode == 2 and message in done.stderr


def test_metrics_name_no_label_of_the_key_exchange(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    metrics = router.run(BUILD / "tidemeshctl", "metrics")
    assert 'name="pool_full"' in metrics and "shared_secret" not in metrics
