"""Orders and revocations that cross a split, or a change of the operator's key."""

import pytest

from rig import KEY, Network, Router, holds_for, wait_for
from rig.switching import SMALL, WIDE, install, restart_after_switch, stage
from test_stolen_router import NUISANCE, UNCOPIED, VICTIM, Operator, bans, keys_in_use, refusal


def accept(operator: Operator, *routers: Router) -> None:
    for router in routers:
        before = router.daemon.output().count("reloaded")
        router.reload(**operator.setting)
        wait_for("the reload", lambda: router.daemon.output().count("reloaded") > before)


def faults(router: Router) -> str:
    return " ".join(router.ctl("status")["faults"])


def revoke(operator: Operator, thief: Router, *others: Router) -> None:
    """A restart spares the wait for the old key's end."""
    operator.signs("revoke", thief.name)
    for router in others:
        router.daemon.wait_for_output("has sent a new key")
    for router in others:
        router.stop()
        router.start()


def test_an_order_from_before_a_routers_turn_is_a_fault_until_it_is_signed(net: Network) -> None:
    first, last = net.line(2)
    net.start(first, last)
    operator = Operator(last)
    accept(operator, first)
    assert UNCOPIED in refusal(last, "ban", NUISANCE)
    accept(operator, last)
    wait_for("the fault", lambda: "enrol at this router" in faults(last))
    operator.enrol(2)
    wait_for("the ban, and no fault", lambda: bans(first) == [NUISANCE] and not faults(last))


def test_a_new_operators_key_signs_the_revocation_anew(net: Network) -> None:
    off, desk, other, thief = routers = net.line(4)
    old, new = Operator(desk, "old.key"), Operator(desk, "new.key")
    old.start_and_enrol(net, *routers)
    off.stop()
    revoke(old, thief, desk, other)
    net.settle(desk, other)
    accept(new, desk, other)
    new.signs("enrol")
    off.start(**new.setting)
    net.settle(off, desk, other)
    wait_for("no fault", lambda: not any(map(faults, [off, desk, other])))


def test_a_router_that_was_off_does_not_let_the_revoked_one_back_in(net: Network) -> None:
    desk, off, thief = routers = net.line(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)
    off.stop()
    revoke(operator, thief, desk)
    off.start()
    off.daemon.wait_for_output("has sent a new key")
    thief.ctl("admit", NUISANCE)
    off.ctl("admit", VICTIM)
    wait_for("the member's admission", lambda: bool(desk.ctl("admissions")))
    holds_for("no other", lambda: [each["phone"] for each in desk.ctl("admissions")] == [VICTIM], 3)


def test_a_router_that_was_enrolled_beyond_a_split_gets_the_key(net: Network) -> None:
    thief, west, east, added = net.line(4)
    operator = Operator(west)
    operator.start_and_enrol(net, thief, west, east)
    net.links[1].cut()
    added.start(**operator.setting)
    net.settle(east, added)
    operator.desk = east
    operator.enrol(1)
    operator.desk = west
    revoke(operator, thief, west)
    net.links[1].mend()
    added.daemon.wait_for_output("has sent a new key")
    net.settle(west, east, added)
    assert len({keys[0] for keys in keys_in_use(west).values()}) == 1


def test_revoke_refuses_to_shut_out_a_recovered_router(net: Network) -> None:
    thief, desk, recovered = routers = net.line(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)
    recovered.stop()
    revoke(operator, recovered, desk, thief)
    recovered.run("find", recovered.folder / "state", "-mindepth", "1", "-delete")
    recovered.write("key", desk.run("awk", '$1 == "district" { print $2 }', desk.folder / "state/keys"))
    recovered.start()
    net.settle(*routers)
    wait_for("its new key", lambda: any(row["public_key"] for row in desk.ctl("routers")))
    assert "would be shut out too" in operator.refusal("revoke", thief.name)


def test_the_first_enrol_waits_for_a_router_that_is_out_of_reach(net: Network) -> None:
    desk, hidden = net.line(2)
    net.start(desk, hidden)
    operator = Operator(desk)
    accept(operator, desk, hidden)
    wait_for("their keys", lambda: all(row["public_key"] for row in desk.ctl("routers")))
    net.links[0].cut()
    wait_for("the split", lambda: desk.number("routers") == 1)
    assert "nothing was enrolled" in operator.refusal("enrol")


def test_a_signed_switch_reaches_a_straggler_that_is_not_enrolled(net: Network) -> None:
    first, second, off = routers = net.line(3, pool=SMALL)
    operator = Operator(first)
    for router in routers:
        install(router)
        router.settings.update(operator.setting)
    net.start(*routers)
    stage("wider", *routers, pool=WIDE)
    off.stop()
    wait_for("its loss", lambda: first.number("routers") == 2)
    operator.signs("switch", "wider")
    restart_after_switch(first, second)
    off.start()
    restart_after_switch(off)
    net.settle(*routers)


@pytest.mark.parametrize("others_have_it", [True, False])
def test_a_second_key_that_the_thief_had_does_not_let_it_back_in(net: Network, others_have_it: bool) -> None:
    desk, late, thief = routers = net.line(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)

    def add_key(router: Router) -> None:
        router.write("key", f"{KEY}\n{'5a' * 32}\n")
        accept(operator, router)

    for router in [thief, desk] if others_have_it else [thief]:
        add_key(router)
    thief.stop()
    revoke(operator, thief, desk, late)
    net.settle(desk, late)
    add_key(late)
    assert len(keys_in_use(desk)[late.name]) == 1
    thief.start()
    holds_for("the thief's solitude", lambda: late.number("routers") == 2, 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="enrol signs only what its own router holds")
def test_enrol_gathers_an_order_from_before_another_routers_turn(net: Network) -> None:
    first, last = net.line(2)
    net.start(first, last)
    operator = Operator(first)
    accept(operator, first)
    last.ctl("ban", NUISANCE)
    accept(operator, last)
    operator.enrol(2)
    wait_for("the ban", lambda: bans(first) == [NUISANCE], 5)


@pytest.mark.long
def test_a_thief_with_a_new_id_cannot_use_a_second_key_that_only_it_had(net: Network) -> None:
    desk, late, thief = routers = net.line(3)
    operator, both_keys = Operator(desk), f"{KEY}\n{'5a' * 32}\n"
    operator.start_and_enrol(net, *routers)
    thief.stop()
    revoke(operator, thief, desk, late)
    net.settle(desk, late)
    for router in [thief, late]:
        router.write("key", both_keys)
    accept(operator, late)
    thief.run("find state -mindepth 1 -delete")
    thief.write("state/identity", "02:00:00:12:34:56\n")
    thief.start()
    holds_for("the thief's solitude", lambda: late.number("routers") <= 2, 40)


def test_a_router_whose_disk_is_late_keeps_a_revoked_one_out(net: Network) -> None:
    late, thief = routers = net.line(2)
    operator = Operator(late)
    operator.start_and_enrol(net, *routers)
    revoke(operator, thief, late)
    late.stop()
    late.run("mount -t tmpfs tmpfs state")
    net.start(late)
    holds_for("the thief's solitude", lambda: late.number("neighbours") == 0, 5)
    assert [each["note"] for each in late.ctl("neighbours")] == ["different key"]


def let_only_hellos_cross(edge: Router, other: Router) -> None:
    edge.run("nft -f -", stdin=f"""table inet poor {{ chain in {{ type filter hook input priority 0;
        iifname "to-{other.name}" udp dport 6696 ip6 daddr != ff02::1:6 drop; }}; }}""")


@pytest.mark.long
def test_a_router_that_got_only_its_own_copy_takes_its_side_along(net: Network) -> None:
    thief, desk, edge, far = routers = net.line(4)
    operator, gap = Operator(desk), net.links[1]
    operator.start_and_enrol(net, *routers)
    gap.cut()
    wait_for("the split", lambda: desk.number("routers") == 2)
    revoke(operator, thief, desk)
    let_only_hellos_cross(edge, desk)
    gap.mend()
    edge.daemon.wait_for_output("has sent a new key")
    gap.cut()
    edge.stop()
    net.start(edge)
    net.settle(edge, far)
    far.ctl("admit", VICTIM)
    wait_for("its neighbour's word", lambda: bool(edge.ctl("admissions")))
    far.daemon.wait_for_output("old key is no longer accepted")
    edge.run("nft delete table inet poor")
    gap.mend()
    net.settle(desk, edge, far)


@pytest.mark.long
def test_a_router_that_got_only_its_own_copy_heeds_no_thief_with_a_members_id(net: Network) -> None:
    absent, desk, edge, thief = routers = net.line(4)
    operator, gap = Operator(desk), net.links[1]
    operator.start_and_enrol(net, *routers)
    gap.cut()
    wait_for("the split", lambda: desk.number("routers") == 2)
    revoke(operator, thief, desk)
    thief.stop()
    thief.run("find state -mindepth 1 -delete")
    thief.write("state/identity", f"02:00:00:{bytes.fromhex(absent.ctl('status')['id'][:6]).hex(':')}\n")
    let_only_hellos_cross(edge, desk)
    gap.mend()
    edge.daemon.wait_for_output("has sent a new key")
    gap.cut()
    wait_for("the end of the link to the thief's first run", lambda: edge.number("neighbours") == 0)
    thief.start()
    assert thief.ctl("status")["id"][:6] == absent.ctl("status")["id"][:6]
    holds_for("the thief's solitude", lambda: edge.number("neighbours") == 0, 20)


def test_a_district_that_has_lost_the_sent_key_lets_no_phone_out_until_it_is_sent_another(net: Network) -> None:
    desk, thief = net.line(2, isolate_phones=False)
    operator = Operator(desk)
    operator.start_and_enrol(net, desk, thief)
    thief.stop()
    revoke(operator, thief, desk)
    assert "lacks the sent key" not in faults(desk)
    desk.stop()
    desk.run("rm state/keys tidemesh.toml.update/keys")
    net.start(desk)
    assert "lacks the sent key" in faults(desk)
    phone, other = net.phone("phone", desk), net.phone("other", desk)
    phone.lease()
    other.lease()
    holds_for("the wall", lambda: phone.attempt(f"ping -c1 -W1 {other.address}").returncode != 0, 3)
    operator.enrol(1, desk.ctl("status")["id"][:6])
    operator.signs("revoke", thief.name)
    wait_for("no fault", lambda: not faults(desk))
    phone.wait_to_ping(other.address)


def test_a_recovered_router_takes_the_latest_key_by_hand_though_it_kept_an_earlier_one(net: Network) -> None:
    recovered, desk, thief = routers = net.line(3)
    operator = Operator(desk)
    operator.start_and_enrol(net, *routers)
    revoke(operator, thief, desk, recovered)
    recovered.stop()
    revoke(operator, recovered, desk)
    recovered.run("find state -mindepth 1 -delete")
    recovered.write("key", desk.run("awk", '$1 == "district" { print $2 }', desk.folder / "state/keys"))
    recovered.start()
    net.settle(desk, recovered)
