"""A state folder that is mounted or restored under a running daemon loses nothing."""

from rig import Network, Router, wait_for


def holders(router: Router) -> set[str]:
    return {lease["phone"] for lease in router.ctl("leases") if lease["holder"]}


def bans(router: Router) -> set[str]:
    return {ban["phone"] for ban in router.ctl("bans")}


def use(net: Network, router: Router, number: int) -> tuple[str, str]:
    """Leaves a lease and a ban."""
    phone = net.phone(f"p{number}", router)
    phone.run("busybox udhcpc -i wlan0 -s /bin/true -fnq -t 30 -T 1")
    phone.leave()
    router.ctl("ban", pest := f"02:00:00:00:99:0{number}")
    return phone.mac, pest


def test_a_disk_that_comes_late_is_taken_in_and_is_given_what_it_missed(net: Network) -> None:
    router, _ = net.line(2, history_days=1)
    state, disk = router.folder / "state", router.folder / "disk"
    disk.mkdir()
    (disk / "identity").write_text("02:00:00:12:34:56\n")
    router.configure(state_dir=disk)
    net.start(router)
    first = use(net, router, 1)
    router.kill()
    router.configure(state_dir=state)
    net.start(router)
    second = use(net, router, 2)

    router.run("mount", "--bind", disk, state)
    router.daemon.wait_for_output("started again as router 123456")
    router.wait_ready()
    phones, pests = {first[0], second[0]}, {first[1], second[1]}
    assert (holders(router), bans(router)) == (phones, pests)
    router.kill()
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests)


def test_a_backup_that_is_copied_over_the_files_is_neither_cut_nor_overwritten(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    used = [use(net, router, number) for number in range(3)]
    router.kill()
    router.run("mv state backup")
    net.start(router)
    used.append(use(net, router, 3))
    router.run("cp -r backup/. state")
    used.append(use(net, router, 4))
    phones, pests = {phone for phone, _ in used}, {pest for _, pest in used}
    wait_for("all of both", lambda: (holders(router), bans(router)) == (phones, pests))
    router.kill()
    net.start(router)
    assert (holders(router), bans(router)) == (phones, pests)


def test_notices_that_cannot_be_read_are_set_aside(net: Network) -> None:
    router, _ = net.line(2)
    (router.folder / "state").mkdir()
    (router.folder / "state/notices").write_bytes(bytes(5 << 20))
    net.start(router)
    router.ctl("ban", "02:00:00:00:99:01")
    assert (router.folder / "state/notices.unread").stat().st_size == 5 << 20
