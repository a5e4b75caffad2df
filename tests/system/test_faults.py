"""What costs service shows in `status` and the metrics, and not only in the log."""

from rig import BUILD, Network, Router, wait_for
from rig.switching import tidemeshd
from rig.tracing import traced
from rig.updating import Desk


def faults_of(router: Router) -> str:
    return "\n".join(router.ctl("status")["faults"])


def test_a_refused_reload_fails_and_shows_until_one_succeeds(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    router.reload(history_days=30)
    wait_for("the fault", lambda: "history_days needs a restart" in faults_of(router))
    assert "\ntidemesh_faults 1\n" in router.run(BUILD / "tidemeshctl", "metrics")
    assert tidemeshd(router, "--check") == ""  # which a restart begins with
    assert "history_days needs a restart" in tidemeshd(router, "--reload")
    router.configure(history_days=None, colour="blue")
    assert "colour" in tidemeshd(router, "--reload")
    router.configure(colour=None, portal_page="http://10.99.0.1/")
    assert tidemeshd(router, "--reload") == faults_of(router) == ""
    assert router.ctl("captive", "02:00:00:00:07:01")["captive"]


def test_an_interface_that_cannot_be_set_up_shows_until_it_is_mended(net: Network) -> None:
    router, other = net.line(2)
    router.run(f"tc qdisc add dev {router.mesh[0]} ingress")
    for each in [router, other]:
        each.start()
    wait_for("the fault", lambda: router.mesh[0] in faults_of(router))
    router.run(f"tc qdisc del dev {router.mesh[0]} ingress")
    net.settle(router, other)
    assert faults_of(router) == ""


def test_a_reload_syncs_the_files_that_it_takes(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    with traced(router, "-f", "-e", "trace=fsync") as calls:
        router.reload()
        router.daemon.wait_for_output("reloaded")
    assert all(f"<{router.folder / name}>" in calls.read_text() for name in ["key", "tidemesh.toml"])


def test_check_warns_of_a_portal_that_phones_would_ignore(net: Network) -> None:
    router, _ = net.line(2, portal="http://portal.example/api")
    assert "HTTPS" in router.attempt(*router.program, "--config", router.configure(), "--check").stderr


def test_another_note_hides_no_fault(net: Network, desk: Desk) -> None:
    router, _ = net.line(2, operator_key=desk.key)
    net.start(router)
    router.configure(history_days=30)
    tidemeshd(router, "--reload")
    assert "not enrolled; FAULT" in router.run(BUILD / "tidemeshctl", "routers")


def test_the_list_of_routers_shows_a_fault(net: Network) -> None:
    router, desk = net.line(2)
    net.start(router, desk)
    assert "FAULT" not in desk.run(BUILD / "tidemeshctl", "routers")
    router.configure(history_days=30)
    tidemeshd(router, "--reload")
    assert "FAULT" in router.run(BUILD / "tidemeshctl", "routers")
    wait_for("the desk to hear of it",
             lambda: {row["name"]: row["faults"] for row in desk.ctl("routers")} == {"r0": 1, "r1": 0})
