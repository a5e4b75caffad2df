"""What `routers` shows after faults of a disk."""

from rig import Network, wait_for


def test_a_restore_gives_a_dead_router_its_name_again(net: Network) -> None:
    desk, dead = routers = net.line(2)
    net.start(*routers)
    desk.ctl("routers")
    path = desk.folder / "state/routers"
    wait_for("the file", lambda: path.exists() and dead.name.encode() in path.read_bytes())
    backup = path.read_bytes()
    dead.kill()
    desk.kill()
    desk.run("rm -r state")
    desk.start()
    desk.wait_ready()
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(backup)
    wait_for("its name", lambda: dead.name in [row["name"] for row in desk.ctl("routers")])


def test_a_history_that_cannot_be_written_is_a_failing_disk(net: Network) -> None:
    desk, _ = net.line(2, history_days=1)
    (desk.folder / "state").mkdir()
    desk.write("state/history", "not a folder")
    net.start(desk)
    wait_for("the error", lambda: bool(desk.ctl("status")["history_error"]))
    wait_for("the row", lambda: bool(desk.ctl("routers")[0]["disk"] == "failing"))
