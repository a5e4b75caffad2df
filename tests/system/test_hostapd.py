"""What tidemeshd hears from hostapd, and tells it."""

import itertools
import re
import signal

from rig import BUILD, Network, Phone, holds_for, wait_for
from rig.access_point import AccessPoint, write_hostapd_file
from rig.router import SOURCE
from rig.station import ACK, DISCOVER, Station
from rig.switching import install, tidemeshd


def quiet_phone(net: Network, name: str, point: AccessPoint) -> Phone:
    """The phone sends nothing unasked, so only hostapd can tell a router that it has come."""
    phone = net.phone(name, point.router)
    phone.sysctl("net.ipv6.conf.all.disable_ipv6", 1)
    point.command("new_sta", phone)
    phone.lease()
    return phone


def roam_by_hostapd(phone: Phone, point: AccessPoint) -> None:
    phone.associate(point.router)
    holds_for("the new router has not noticed the phone", lambda: not point.router.hosts(phone.address), 1)
    point.command("new_sta", phone)
    wait_for("the new router to host the phone", lambda: point.router.hosts(phone.address))


def test_an_association_moves_the_route(net: Network) -> None:
    old, new = net.line(2)
    net.start(old, new)
    old_point, new_point = AccessPoint(old), AccessPoint(new)
    phone, peer = quiet_phone(net, "phone", old_point), quiet_phone(net, "peer", old_point)

    roam_by_hostapd(phone, new_point)
    wait_for("the old router to let go", lambda: not old.hosts(phone.address))
    peer.wait_to_ping(phone.address)


def test_a_deauthenticated_phone_comes_back_elsewhere_with_its_address(net: Network) -> None:
    old, new = net.line(2)
    net.start(old, new)
    old_point, new_point = AccessPoint(old), AccessPoint(new)
    phone, peer = quiet_phone(net, "phone", old_point), quiet_phone(net, "peer", old_point)
    address = phone.address

    phone.leave()
    old_point.command("deauthenticate", phone)
    wait_for("hostapd to report it", lambda: old_point.has_dropped(phone))
    roam_by_hostapd(phone, new_point)
    assert phone.lease() == address
    peer.wait_to_ping(address)
    assert old.ctl("status")["phones"] == 1


def test_only_the_loser_of_a_conflict_is_deauthenticated(net: Network) -> None:
    # With one address in the pool, two routers that are apart must both grant it.
    routers = net.line(2, pool="100.64.0.0/30")
    net.links[0].cut()
    for router in routers:
        net.start(router)
    points = [AccessPoint(router) for router in routers]
    phones = [quiet_phone(net, f"at-{point.router.name}", point) for point in points]
    assert phones[0].address == phones[1].address

    net.links[0].mend()
    loser = wait_for("a conflict", lambda: list(routers[0].ctl("conflicts")))[0]["loser"]

    def dropped() -> list[str]:
        return [phone.mac for phone, point in zip(phones, points) if point.has_dropped(phone)]

    wait_for("a deauthentication", dropped)
    holds_for("only the loser is dropped", lambda: dropped() == [loser], 2)


def test_hostapd_may_be_killed_and_restarted(net: Network) -> None:
    first, second = net.line(2)
    net.start(first, second)
    first_point, second_point = AccessPoint(first), AccessPoint(second)
    phone, resident = quiet_phone(net, "phone", first_point), quiet_phone(net, "resident", second_point)

    second_point.process.stop(signal.SIGKILL)
    second_point.wait_until_attached(False)
    assert second.hosts(resident.address)

    roam_by_hostapd(phone, AccessPoint(second))
    resident.wait_to_ping(phone.address)


def test_a_paused_daemon_does_not_stop_hostapd_and_learns_what_it_missed(net: Network) -> None:
    old, new = net.line(2)
    net.start(old, new)
    old_point, new_point = AccessPoint(old), AccessPoint(new)
    phone = quiet_phone(net, "phone", old_point)
    crowd = "".join(f"new_sta 06:00:00:00:{number >> 8:02x}:{number & 255:02x}\n" for number in range(400))
    with new.paused():
        new.run("sh", "-c", f"xargs -L 1 timeout 3 hostapd_cli -s /run -i wlan0 <{new.write('crowd', crowd)}"
                " | grep -c OK | grep -x 400")
        phone.associate(new)
        new_point.command("new_sta", phone)
    wait_for("the new router to host the phone", lambda: new.hosts(phone.address), 20)


def test_a_roam_deauthenticates_nobody_and_a_layer_2_update_shows_the_return(net: Network) -> None:
    old, new = net.line(2)
    net.start(old, new)
    old_point, new_point = AccessPoint(old), AccessPoint(new)
    phone = quiet_phone(net, "phone", old_point)

    roam_by_hostapd(phone, new_point)
    holds_for("the old access point keeps its entry", lambda: not old_point.has_dropped(phone), 3)
    phone.associate(old)
    phone.send_layer_2_update()
    wait_for("the old router to host the phone again", lambda: old.hosts(phone.address))
    assert not new_point.has_dropped(phone)


def test_hostapd_may_run_as_another_user_though_the_daemon_has_only_its_units_rights(net: Network) -> None:
    """As on OpenWrt, where root is neither the owner of its socket nor in the socket's group."""
    router, _ = net.line(2)
    unit = dict(re.findall(r"^(\w+)=(.*)", (SOURCE / "packaging/tidemesh.service").read_text(), re.M))
    capabilities = unit["CapabilityBoundingSet"].lower().replace("cap_", "+").split()
    router.program = ["setpriv", "--bounding-set=" + ",".join(["-all", *capabilities]), *router.program]
    router.run(f"mkdir --mode {unit['RuntimeDirectoryMode']} /run/tidemesh")
    net.start(router)
    router.run("install --directory --owner 101 --group 101 --mode 750 /var/run/hostapd")
    AccessPoint(router, "setpriv", "--reuid=101", "--regid=101", "--clear-groups")
    assert router.run("stat --format %u:%a /var/run/hostapd/wlan0") == "101:770\n"


def test_trouble_on_the_access_side_is_logged_and_shown_and_health_is_plain(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)

    def shows(row: str, *states: str) -> bool:
        rows = [line.split(maxsplit=1) for line in router.run(BUILD / "tidemeshctl", "status").splitlines()]
        return [words[1] for words in rows if words[:1] == [row]] == list(states)

    def tells(problem: str) -> None:
        router.daemon.wait_for_output(f"hostapd at /var/run/hostapd/wlan0: {problem}")
        assert shows("hostapd", f"/var/run/hostapd/wlan0 ({problem})")

    tells("No such file or directory")
    point = AccessPoint(router)
    assert shows("hostapd", "/var/run/hostapd/wlan0 (attached)")
    point.process.send(signal.SIGSTOP)
    tells("not answering")
    point.process.stop(signal.SIGKILL)
    tells("Connection refused")

    assert "br-guest is down" not in router.daemon.output()
    router.run("ip link set br-guest down")
    router.daemon.wait_for_output("br-guest is down")
    assert shows("access", "br-guest (down)")


def test_a_radio_is_refused_until_hostapd_starts_with_a_file_that_keeps_stations_apart(net: Network) -> None:
    router, _ = net.line(2)
    install(router)
    net.start(router)
    point, phone = AccessPoint(router, isolates=False), net.phone("phone", router)
    refusal = "/var/run/hostapd-wlan0.conf lacks ap_isolate=1 for wlan0"
    wait_for("a fault", lambda: [refusal in fault for fault in router.ctl("status")["faults"]] == [True])
    point.command("new_sta", phone)
    wait_for("the phone to be thrown off", lambda: point.has_dropped(phone))
    check = router.attempt(*router.program, "--config", router.folder / "tidemesh.toml", "--check")
    assert check.returncode == 0 and f"warning: {refusal}" in check.stderr
    assert not tidemeshd(router, "--hold") and refusal in tidemeshd(router, "--stage", "next")

    point.process.stop()
    point.wait_until_attached(False)
    point = AccessPoint(router)
    point.command("new_sta", phone)
    holds_for("the radio is accepted",
              lambda: not router.ctl("status")["faults"] and not point.has_dropped(phone), 2)


def test_a_radio_is_judged_by_the_file_that_hostapd_has_read(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    write_hostapd_file(router, "wlan0", isolates=False)  # a spare copy, where the daemon looks
    own = "/run/elsewhere.conf"

    def write(*lines: str) -> None:
        lines += ("driver=none", "ctrl_interface=/var/run/hostapd", "")
        router.run("sh", "-c", f"cat >{own}", stdin="\n".join(lines))

    def faults_of_next_daemon() -> list[str]:
        router.stop()
        router.start()
        wait_for("attachment", lambda: any(each["attached"] for each in router.ctl("status")["hostapd"]))
        wait_for("a verdict", lambda: "VLAN_ID" in router.run("hostapd_cli -s /run -i wlan0 deny_acl SHOW"))
        return list(router.ctl("status")["faults"])

    write("ap_isolate=1  # keep visitors apart")
    # Its command line looks like one of hostapd's.
    router.spawn("events", "hostapd_cli", "-r", "-s/run", "-i", "wlan0", "-a", "/usr/bin/ldd")
    hostapd = router.spawn("hostapd", "hostapd", "-i", "wlan0", own)
    assert not faults_of_next_daemon()
    write("interface=wlan0")
    assert not faults_of_next_daemon()
    hostapd.send(signal.SIGHUP)
    assert [f"{own} lacks ap_isolate=1" in fault for fault in faults_of_next_daemon()] == [True]


def test_each_dead_radio_is_a_fault_here_and_in_the_list_of_routers(net: Network) -> None:
    router, other = net.line(2)
    net.start(router, other)
    assert not router.ctl("status")["faults"], "it has never had a radio"
    first = AccessPoint(router)
    net.wire(router, "wlan1", net.air, "second")
    router.run("ip link set wlan1 master br-guest")
    router.spawn("second", "hostapd", write_hostapd_file(router, "wlan1", "driver=none"))
    wait_for("both radios",
             lambda: [each["attached"] for each in router.ctl("status")["hostapd"]] == [True, True])

    def has(*faults: str) -> None:
        wait_for(f"the faults {faults}", lambda: tuple(router.ctl("status")["faults"]) == faults)

    has()
    router.run("hostapd_cli -s /run -i wlan1 disable")
    has("hostapd at /var/run/hostapd/wlan1: its radio is disabled")
    router.run("hostapd_cli -s /run -i wlan1 enable")
    has()
    router.run("ip link set wlan1 down")
    has("the radio wlan1 is down")
    first.process.stop(signal.SIGKILL)
    router.run("ip link set wlan0 down")
    has("br-guest is down, so no phone is served", "hostapd at /var/run/hostapd/wlan0: Connection refused",
        "the radio wlan1 is down")
    wait_for("the other router to list them",
             lambda: {row["name"]: row["faults"] for row in other.ctl("routers")}.get(router.name) == 3)


def test_a_station_that_makes_up_mac_addresses_locks_no_phone_out(net: Network) -> None:
    routers = net.line(2)
    net.start(*routers)
    point = AccessPoint(routers[0])
    forger = Station(quiet_phone(net, "forger", point), "")
    honest = Station(net.phone("honest", point.router), "")
    made_up = (f"06:00:00:00:{number >> 8:02x}:{number & 255:02x}" for number in range(65536))

    def forge() -> bool:
        for forger.mac in itertools.islice(made_up, 100):
            forger.send_dhcp(DISCOVER)
        return bool(point.router.ctl("status")["counters"].get("access_router_claim_limit"))

    wait_for("the forger to be held back", forge)
    for number in range(10):
        honest.mac = f"0a:00:00:00:00:{number:02x}"
        point.command("new_sta", honest.mac)
        forge()
        assert honest.ask(DISCOVER).kind == ACK


def test_a_tight_pool_lends_a_made_up_mac_address_its_address_for_two_minutes_only(net: Network) -> None:
    routers = net.line(10, pool="100.64.0.0/20")
    net.start(*routers)
    point = AccessPoint(routers[0])
    honest = quiet_phone(net, "honest", point)
    made_up = "06:00:00:00:00:01"
    assert Station(honest, made_up).ask(DISCOVER).kind == ACK
    (firm,), (brief,) = (point.router.ctl("find", mac) for mac in [honest.mac, made_up])
    assert firm["state"] == "firm" and brief["state"] == "tentative" and brief["remaining_s"] < 125


def test_made_up_mac_addresses_get_few_firm_leases_in_a_roomy_pool(net: Network) -> None:
    routers = net.line(10)
    net.start(*routers)
    point = AccessPoint(routers[0])
    forger = Station(quiet_phone(net, "forger", point), "")
    for number in range(300):
        forger.mac = f"06:00:00:00:{number >> 8:02x}:{number & 255:02x}"
        reply = forger.ask(DISCOVER)
        assert (reply.kind, reply.lease_s) == (ACK, 3600 if number < 256 else 120)
    (honest,) = point.router.ctl("find", quiet_phone(net, "honest", point).mac)
    assert honest["state"] == "firm"
