"""What `routers` shows after faults of a disk."""

from rig import BUILD, Network, wait_for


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


def test_only_a_router_that_is_not_heard_can_be_forgotten_and_its_return_undoes_that(net: Network) -> None:
    desk, lamp = routers = net.line(2)
    net.start(*routers)
    lamp_id = desk.ctl("routers")[1]["id"]
    for word, error in [(lamp_id, "in reach"), ("abcdef", "does not know"), ("r1", "in reach"),
                        ("r0", "in reach"), ("r7", "does not know")]:
        said = desk.attempt(BUILD / "tidemeshctl", "forget", word)
        assert said.returncode == 2 and error in said.stderr

    def states() -> list[str]:
        return [row["state"] for row in desk.ctl("routers")]

    for word in [lamp_id, "r1"]:
        lamp.kill()
        wait_for("its silence", lambda: states() == ["up", "unheard"])
        assert "tidemesh_known_routers 2" in desk.run(BUILD / "tidemeshctl", "metrics")
        desk.ctl("forget", word)
        assert states() == ["up"] and "tidemesh_known_routers 1" in desk.run(BUILD / "tidemeshctl", "metrics")
        net.start(lamp)
        wait_for("its return", lambda: states() == ["up", "up"])
