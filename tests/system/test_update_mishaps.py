"""An update has a way back, whatever fails. The test plays the service manager."""

import socket

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.state import kept_by, use
from rig.switching import START_AGAIN, install, start_as_it_is, tidemeshd
from rig.tracing import traced
from rig.updating import (CTL, FAST, UPDATED, Desk, begin_another_boot, is_started_again, program_of, progress,
                          started, supervised, sysupgrade, wait_for_steps)

pytestmark = pytest.mark.long
PORTAL_PAGE, METRICS = 'portal_page = "http://10.99.0.1/"\n', 'metrics_listen = "127.0.0.1:9100"\n'


def marked(number: int) -> str:
    """Settings by which `status` shows whose they are."""
    return f'management = "fd00:{number}::/64"\n'


def wait_for_settings(router: Router, number: int) -> None:
    wait_for(f"settings {number}", lambda: f"fd00:{number}:" in router.attempt(CTL, "status").stdout, 90)


def update(desk: Desk, routers: list[Router], number: int, settings: str = "") -> None:
    with supervised(routers):
        routers[0].run(CTL, "update", desk.sign(f"u{number}", marked(number) + settings, trial_s=5))
        wait_for_steps(routers[0], f"u{number}", installed=len(routers))


def begin_trial(desk: Desk, lead: Router, settings: str, trial_s: int) -> None:
    lead.run(CTL, "update", desk.sign("tried", settings, trial_s))
    assert lead.daemon.wait() == START_AGAIN
    start_as_it_is(lead)
    lead.daemon.wait_for_output("started as")


def lone_router(net: Network, desk: Desk) -> Router:
    router, _ = net.line(2, operator_key=desk.key)
    net.start(router)
    return router


@pytest.mark.parametrize("status", [0, 2])
def test_a_program_that_ends_at_once_goes_back(net: Network, desk: Desk, status: int) -> None:
    router = lone_router(net, desk)
    with supervised([router], is_started_again):
        router.run(CTL, "update", desk.sign("bad", package=desk.program_that_exits(status)))
        wait_for_steps(router, "bad", went_back=1)


def test_a_program_that_hangs_in_its_check_is_named_and_holds_up_no_stop(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    router.run(CTL, "update", desk.sign("bad", package=desk.compile("int main() { pause(); }")))
    assert "did not end" in wait_for_steps(router, "bad", unable=1)["troubles"][0]["reason"]
    router.stop()


def test_an_update_that_fails_only_after_a_power_cut_yields_to_the_one_before(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    update(desk, [router], 2, METRICS)
    router.kill()
    begin_another_boot(router)
    with router.inside():
        squatter = socket.create_server(("127.0.0.1", 9100))
    with squatter:
        with supervised([router]):
            wait_for_settings(router, 1)
        assert "fails to start" in router.ctl("status")["faults"][0]
        wait_for_steps(router, "u2", went_back=1)
        update(desk, [router], 3)
    assert router.ctl("status")["faults"] == []


def updated_beside_an_unaware_router(net: Network, desk: Desk) -> list[Router]:
    """The update's `mesh` lacks the name renamed0, which the router's own has."""
    router, _ = routers = net.line(2)
    router.settings.update(operator_key=desk.key, mesh=[router.mesh[0], "renamed0"], management="fd00:9::/64")
    for each in routers:
        each.start()
    wait_for("them to meet", lambda: router.number("routers") == 2)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("u1", f'{marked(1)}{PORTAL_PAGE}mesh = ["{router.mesh[0]}"]', 5))
        wait_for_steps(router, "u1", installed=1, unaware=1)
    router.kill()
    begin_another_boot(router)
    return routers


def test_sysupgrade_packs_no_updates_program_and_the_router_gets_it_again(net: Network, desk: Desk) -> None:
    _, router = routers = started(net, desk, 2)
    for number in [1, 2]:
        update(desk, routers, number)
    router.stop()
    assert sysupgrade(router) < desk.program.stat().st_size / 10
    start_as_it_is(router)
    assert "fd00:2:" in router.run(CTL, "status")
    with supervised(routers):
        wait_for("the program", (router.folder / UPDATED).exists, 120)
        wait_for_steps(router, "u2", installed=2)
    assert program_of(router) == UPDATED


def test_sysupgrade_packs_the_leases_and_no_copy_of_the_table(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    kept = use(net, router, 1)
    wait_for("the table's copy", (router.folder / "state/table").exists)
    router.stop()
    sysupgrade(router)
    assert not (router.folder / "state/table").exists()
    net.start(router)
    assert kept_by(router) == kept


def test_a_mistake_in_the_routers_own_files_costs_it_no_update(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    # The earlier program has the 6th start of every 32.
    for failures in [10, 37]:
        router.stop()
        router.run("mv key away")
        for _ in range(failures):
            start_as_it_is(router)
            assert router.daemon.wait() != 0
        router.run("mv away key")
        start_as_it_is(router)
        with supervised([router]):
            wait_for_settings(router, 1)


@pytest.mark.parametrize("then", ["falls ill", "loses power"])
def test_a_trial_on_a_disk_that_turns_read_only_goes_back(net: Network, desk: Desk, then: str) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    begin_trial(desk, router, marked(2) + 'mesh = ["absent0"]', trial_s=5)
    router.run("mount --bind -o ro state state")
    if then == "loses power":
        router.kill()
        begin_another_boot(router)
    with supervised([router]):
        wait_for_settings(router, 1)
    assert program_of(router) == UPDATED
    wait_for_steps(router, "tried", went_back=1)


@pytest.mark.parametrize("power_cut", [False, True], ids=["kill", "power cut"])
@pytest.mark.parametrize("renamed", ["next/note.new", "next", "trial/started", "previous", "current", "trial"])
def test_a_stop_at_any_rename_leaves_a_whole_update(net: Network, desk: Desk, renamed: str,
                                                    power_cut: bool) -> None:
    router = lone_router(net, desk)
    for label in ["first", "second"] if renamed == "previous" else ["first"]:
        with supervised([router]):
            router.run(CTL, "update", desk.sign(label, marked(1), trial_s=5))
            wait_for_steps(router, label, installed=1)
    kept = use(net, router, 1, "--operator-key", str(desk.folder / "secret"))
    before_trial = renamed.startswith("next")
    if not before_trial:
        begin_trial(desk, router, marked(2), trial_s=8)
    with traced(router, "-f", "-P", str(router.folder / "state/update" / renamed),
                "-e", "inject=/^rename:error=EIO:signal=KILL"):
        if before_trial:
            router.run(CTL, "update", desk.sign("tried", marked(2), trial_s=5))
        assert router.daemon.wait() < 0
    if power_cut:
        begin_another_boot(router)
    crashed_on_trial = renamed == "trial/started" and not power_cut
    with supervised([router]):
        wait_for_steps(router, "tried", **{"went_back" if crashed_on_trial else "installed": 1})
    wait_for_settings(router, 1 if crashed_on_trial else 2)
    router.wait_ready()
    assert program_of(router) == UPDATED and kept_by(router) == kept


def test_a_disk_that_comes_late_brings_its_update_back(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    router.kill()
    router.run("mv state disk")
    net.start(router)
    router.run("mount --bind disk state")
    with supervised([router]):
        wait_for_settings(router, 1)
        wait_for_steps(router, "u1", installed=1)


@pytest.mark.parametrize("mishaps", ["late disk", "taken port", "late disk and taken port"])
@pytest.mark.parametrize("earlier", [0, 1])
def test_a_portal_that_an_update_turned_on_stays_on(net: Network, desk: Desk, earlier: int,
                                                    mishaps: str) -> None:
    router = lone_router(net, desk)
    if earlier:
        update(desk, [router], 1)
    update(desk, [router], 2, PORTAL_PAGE + METRICS)
    router.kill()
    begin_another_boot(router)
    if "late disk" in mishaps:
        router.run("mv state disk")
    with router.socket() as squatter:
        if "taken port" in mishaps:
            squatter.bind(("127.0.0.1", 9100))
        with supervised([router]):
            answer = wait_for("an answer", lambda: router.attempt(CTL, "captive", "02:00:00:00:99:01").stdout)
    assert '"captive":true' in answer and "last update" in str(router.ctl("status")["faults"])
    assert ("fd00:2:" in router.run(CTL, "status")) == (mishaps == "late disk")


def test_a_portal_that_an_update_with_no_settings_ended_stays_off(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key, metrics_listen="127.0.0.1:9100")
    net.start(router)
    update(desk, [router], 1, PORTAL_PAGE + 'metrics_listen = "127.0.0.1:9101"')
    with supervised([router]):
        router.run(CTL, "update", desk.sign("bare", trial_s=5))
        wait_for_steps(router, "bare", installed=1)
    router.kill()
    with router.socket() as squatter:
        squatter.bind(("127.0.0.1", 9100))
        with supervised([router]):
            wait_for_steps(router, "bare", went_back=1)
    assert program_of(router) == "state/update/previous/tidemeshd"
    assert not router.ctl("captive", "02:00:00:00:99:01")["captive"]


def test_a_router_that_cannot_obey_an_updates_settings_runs_but_serves_no_phones(net: Network,
                                                                                 desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key, ipv6="2001:db8::/46")
    net.start(router)
    update(desk, [router], 1, PORTAL_PAGE + 'dns = ["2001:db8:53::53"]')
    router.stop()
    router.start(ipv6=None)
    with supervised([router]):
        wait_for_steps(router, "u1", went_back=1)
    status = router.ctl("status")
    assert "serves no phones" in str(status["faults"]) and "access" not in str(status["interfaces"])


def test_a_router_with_a_new_disk_fetches_its_update_again(net: Network, desk: Desk) -> None:
    _, router = routers = started(net, desk, 2)
    update(desk, routers, 1)
    router.stop()
    router.run("rm -r state")
    start_as_it_is(router)
    assert "fd00:1:" in router.run(CTL, "status")
    with supervised(routers):
        wait_for("the program", (router.folder / UPDATED).exists, 120)
    assert router.ctl("status")["faults"] == []


def test_a_second_daemon_that_is_started_by_mistake_ends_no_update(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    mistake = f"{desk.program} --config {router.folder}/tidemesh.toml"
    assert "6696" in router.attempt(mistake).stderr
    router.stop()
    net.start(router)
    assert program_of(router) == UPDATED
    begin_trial(desk, router, "", trial_s=1000)
    assert "6696" in router.attempt(mistake).stderr
    assert program_of(router) == "state/update/trial/tidemeshd"


@pytest.mark.parametrize("settings, loss", [('mesh = ["to-r0"]', "meshes by to-r2"),
                                            ('mesh = ["to-r0", "to-r2", "spare"]', "can set up")],
                         ids=["left out", "not set up"])
def test_an_update_that_costs_an_interface_goes_back(net: Network, desk: Desk, settings: str,
                                                     loss: str) -> None:
    _, middle, _ = routers = started(net, desk, 3)
    net.wire(middle, "spare", net.node("nobody"), "eth0")
    middle.run("tc qdisc add dev spare ingress")
    with supervised(routers):
        middle.run(CTL, "update", desk.sign("bad", settings, trial_s=5))
        assert loss in wait_for_steps(middle, "bad", went_back=1, waiting=2)["troubles"][0]["reason"]


def test_a_router_that_is_cut_off_begins_no_trial(net: Network, desk: Desk) -> None:
    leaf, _ = routers = net.line(2, operator_key=desk.key, link_kbps=FAST)
    net.start(*routers)
    net.links[0].cut()
    wait_for("the cut", lambda: leaf.number("routers") == 1)
    leaf.run(CTL, "update", desk.sign("next", trial_s=5))
    holds_for("it runs on", leaf.daemon.running, 5)
    wait_for("the reason", lambda: "no other router" in str(progress(leaf)))
    net.links[0].mend()
    with supervised(routers):
        wait_for_steps(leaf, "next", installed=2)


def test_a_hold_is_refused_during_a_trial(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    router.run(CTL, "update", desk.sign("tried", trial_s=1000))
    assert router.daemon.wait() == START_AGAIN and "on trial" in tidemeshd(router, "--hold")
    net.start(router)
    assert "on trial" in tidemeshd(router, "--hold")


def test_a_held_router_falls_back_too(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    update(desk, [router], 2, METRICS)
    assert tidemeshd(router, "--hold") == ""
    router.kill()
    with router.socket() as squatter:
        squatter.bind(("127.0.0.1", 9100))
        with supervised([router]):
            wait_for_settings(router, 1)
    assert router.ctl("status")["held"]


def test_a_sound_trial_that_its_disk_cannot_record_holds_up_no_wave(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    begin_trial(desk, router, "", trial_s=8)
    router.run("mount --bind -o ro state state")
    assert "Read-only" in wait_for_steps(router, "tried", unable=1)["troubles"][0]["reason"]


def test_a_bundle_from_the_future_is_refused(net: Network, desk: Desk, monkeypatch: pytest.MonkeyPatch) -> None:
    router = lone_router(net, desk)
    clock = desk.compile('extern "C" int clock_gettime(int, long* now) { now[1] = 0; *now = 4e9; return 0; }',
                         "-shared")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(clock))
        bundle = desk.sign("early")
    assert "wrong clock" in router.attempt(CTL, "update", bundle).stderr


def test_a_later_release_that_was_installed_since_takes_only_the_settings(net: Network, desk: Desk) -> None:
    bundle = desk.sign("old", marked(1), 5, desk.compile('int main() { puts("tidemeshd 0.4.9"); return 0; }'))
    router, _ = net.line(2, operator_key=desk.key)
    install(router)
    net.start(router)
    router.run(CTL, "update", bundle)
    with supervised([router], is_started_again):
        wait_for_settings(router, 1)
        assert "only its settings" in str(wait_for_steps(router, "old", installed=1)["troubles"])
    assert program_of(router) == "tidemeshd"


def test_a_program_that_is_installed_in_the_state_folder_is_updated(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key, state_dir=".")
    install(router)
    net.start(router)
    update(desk, [router], 1)


def test_a_package_that_is_installed_during_a_trial_does_not_pass_it(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    begin_trial(desk, router, "", trial_s=20)
    router.stop()
    install(router)
    with open(router.folder / "tidemeshd", "ab") as by_hand:
        by_hand.write(b"another build")
    start_as_it_is(router)
    with supervised([router]):
        wait_for_steps(router, "tried", installed=1)
    assert program_of(router) == UPDATED


def test_a_router_that_could_not_start_again_keeps_running(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    router.configure(isolate_phone=True)
    router.run(CTL, "update", desk.sign("sound"))
    holds_for("it runs on", router.daemon.running, 5)
    assert "isolate_phone" in wait_for_steps(router, "sound", unable=1)["troubles"][0]["reason"]


@pytest.mark.parametrize("command", ["hold", "admit", "restore"])
def test_the_spare_program_gives_way(net: Network, desk: Desk, command: str) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    install(router)
    room = 2 * desk.sign("size").stat().st_size + 2 * desk.program.stat().st_size + (1 << 20)
    router.run(f"mount --mkdir -t tmpfs -o size={room} tmpfs state")
    net.start(router)
    for number in [1, 2]:
        update(desk, [router], number)
    if command == "hold":
        assert tidemeshd(router, "--hold") == ""
    else:
        router.attempt("tar cf backup --exclude update state")
        router.attempt("dd if=/dev/zero of=state/filler bs=4k")
        router.run(CTL, command, "backup" if command == "restore" else "02:00:00:00:99:01")


def test_a_new_router_gets_the_last_update_while_a_later_one_is_stuck(net: Network, desk: Desk) -> None:
    lead, other, new = routers = net.line(3, operator_key=desk.key, link_kbps=FAST)
    net.start(lead, other)
    update(desk, [lead, other], 1)
    wait_for("the last wave", lambda: ("wave", 3) in progress(other).items())
    lead.run(CTL, "update", desk.sign("bad", package=desk.compile("int main() { return 1; }")))
    wait_for("it to spread", lambda: ("label", "bad") in progress(other).items())
    new.start()
    with supervised(routers):
        wait_for_settings(new, 1)


def test_the_settings_that_a_router_falls_back_to_erase_no_history(net: Network, desk: Desk) -> None:
    keeper, _ = net.line(2, operator_key=desk.key, history_days=0)
    net.start(keeper)
    update(desk, [keeper], 1, 'history_days = 365\nmetrics_listen = "127.0.0.1:9100"')
    files = wait_for("a history", lambda: list(keeper.folder.glob("state/history/*")))
    keeper.stop()
    with keeper.inside():
        squatter = socket.create_server(("127.0.0.1", 9100))
    with squatter, supervised([keeper], is_started_again):
        wait_for_steps(keeper, "u1", went_back=1)
        holds_for("the history is kept", lambda: all(file.exists() for file in files), 5)


@pytest.mark.parametrize("uplink", [None, "late0"])
def test_a_router_that_boots_alone_keeps_its_update(net: Network, desk: Desk, uplink: str | None) -> None:
    router, late = updated_beside_an_unaware_router(net, desk)
    late.kill()
    router.configure(uplink=uplink)
    start_as_it_is(router)
    wait_for_settings(router, 1)
    holds_for("it tries no earlier settings, which may lack the portal", router.daemon.running, 70)
    late.start()
    assert not wait_for_steps(router, "u1", installed=1, unaware=1)["stopped"]


def test_an_update_that_leaves_a_router_alone_after_a_power_cut_yields(net: Network, desk: Desk) -> None:
    router, other = updated_beside_an_unaware_router(net, desk)
    for change in [f"{router.mesh[0]} down", f"{router.mesh[0]} name renamed0", "renamed0 up"]:
        router.run(f"ip link set {change}")
    wait_for("its loss", lambda: other.number("routers") == 1)
    with supervised([router]):
        wait_for("its neighbour to hear it again", lambda: other.number("routers") == 2, 90)
        assert "after a boot" in str(wait_for_steps(router, "u1", went_back=1, unaware=1)["troubles"])
    assert router.ctl("captive", "02:00:00:00:99:01")["captive"]


@pytest.mark.parametrize("spare_port", [False, True])
def test_an_update_that_loses_one_of_two_links_after_a_power_cut_yields(net: Network, desk: Desk,
                                                                        spare_port: bool) -> None:
    _, router, _ = routers = net.line(3)
    east = router.mesh[1]
    if spare_port:
        net.link(router, net.node("nobody"))
    router.settings.update(operator_key=desk.key, mesh=[*router.mesh, "renamed0"])
    for each in routers:
        each.start()
    wait_for("them to meet", lambda: router.number("routers") == 3)
    with supervised([router]):
        router.run(CTL, "update", desk.sign("next", f"mesh = {router.mesh}", trial_s=10))
        wait_for_steps(router, "next", installed=1, unaware=2)
    router.kill()
    begin_another_boot(router)
    for change in [f"{east} down", f"{east} name renamed0", "renamed0 up"]:
        router.run(f"ip link set {change}")
    wait_for("its loss", lambda: routers[2].number("routers") == 1)
    with supervised([router]):
        wait_for("the link to be used again", lambda: routers[2].number("routers") == 3, 75)
        wait_for_steps(router, "next", went_back=1, unaware=2)


def test_an_update_stays_if_what_ran_before_it_does_no_better(net: Network, desk: Desk) -> None:
    router, _ = updated_beside_an_unaware_router(net, desk)
    router.run(f"ip link delete {router.settings['access']}")
    with supervised([router]):
        wait_for_settings(router, 9)
        assert not wait_for_steps(router, "u1", installed=1, unaware=1)["stopped"]
        wait_for_settings(router, 1)
    assert "update" not in str(router.ctl("status")["faults"])


def test_a_comparison_goes_on_after_a_hold(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    for number in [1, 2]:
        update(desk, [router], number)
    router.kill()
    begin_another_boot(router)
    router.run(f"ip link delete {router.settings['access']}")
    with supervised([router]):
        wait_for_settings(router, 1)
    assert tidemeshd(router, "--hold") == ""
    holds_for("the hold outlasts the stand-in's turn", router.daemon.running, 32)
    assert tidemeshd(router, "--release") == ""
    with supervised([router]):
        wait_for_settings(router, 2)


def test_an_idle_port_that_is_absent_after_a_boot_is_no_reason_to_restart(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    router.kill()
    begin_another_boot(router)
    router.run(f"ip link delete {router.mesh[0]}")
    start_as_it_is(router)
    holds_for("it keeps its update", router.daemon.running, 40)


def test_a_cable_whose_far_end_is_off_after_a_boot_is_no_reason_to_restart(net: Network, desk: Desk) -> None:
    _, router, far = routers = started(net, desk, 3)
    update(desk, routers, 1)
    for each in [router, far]:
        each.kill()
    far.run(f"ip link set {far.mesh[0]} down")
    begin_another_boot(router)
    start_as_it_is(router)
    holds_for("it keeps its update", router.daemon.running, 110)


def test_an_old_update_beneath_a_late_disk_turns_no_portal_off(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1)
    router.attempt("cp -a state beneath")
    update(desk, [router], 2, PORTAL_PAGE)
    router.kill()
    router.run("sh -ec 'mv state disk; mv beneath state'")
    start_as_it_is(router)
    router.wait_ready()
    assert router.ctl("captive", "02:00:00:00:99:01")["captive"] and router.ctl("status")["faults"]
    assert "fd00:2:" in router.run(CTL, "status")


def test_a_failed_trial_beneath_a_late_disk_turns_no_portal_off(net: Network, desk: Desk) -> None:
    router = lone_router(net, desk)
    update(desk, [router], 1, PORTAL_PAGE)
    begin_trial(desk, router, "", trial_s=1000)
    router.attempt("cp -a state beneath")
    router.kill()
    with supervised([router]):
        wait_for_steps(router, "tried", went_back=1)
        router.run(CTL, "update", desk.sign("again", marked(1) + PORTAL_PAGE, trial_s=5))
        wait_for_steps(router, "again", installed=1)
    router.kill()
    begin_another_boot(router)
    router.run("sh -ec 'mv state disk; mv beneath state'")
    start_as_it_is(router)
    router.wait_ready()
    assert router.ctl("captive", "02:00:00:00:99:01")["captive"]
