"""A visitor accepts the terms once, and reaches little until then."""

import socket
import time

import pytest
from selenium.webdriver.common.by import By

from rig import BUILD, GATEWAY, Network, Node, Phone, Router, Transfer, holds_for, wait_for
from rig.border import SERVER, SERVER6, add_border, add_internet, wait_for_state
from rig.browser import chromium
from rig.portal import (NEWS, PAGE, PORTAL, PORTAL6, SETTINGS, SITES, accept, ask_api, fetch, is_captive,
                        is_online, join, serve_news, serve_portal)
from rig.tracing import traced

VISITOR = "02:00:00:00:99:01"


def district(net: Network, count: int = 2) -> tuple[Node, Router, list[Router]]:
    """A border with the portal, and a line of lampposts."""
    server = add_internet(net)
    serve_news(server)
    border = add_border(net, server, open_ports=[443], **SETTINGS)
    serve_portal(border)
    lamps = net.line(count, **SETTINGS)
    net.link(border, lamps[0])
    net.start(border, *lamps)
    wait_for_state(border)
    return server, border, lamps


def admitted_at(router: Router) -> dict[str, int]:
    return {line["phone"]: line["remaining_s"] for line in router.ctl("admissions")}


def family_of(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def datagram_arrives(phone: Phone, server: Node, address: str, port: int) -> bool:
    with server.socket(family_of(address), socket.SOCK_DGRAM) as ear, \
            phone.socket(family_of(address), socket.SOCK_DGRAM) as mouth:
        ear.bind((address, port))
        ear.settimeout(0.5)
        mouth.sendto(b"?", (address, port))
        try:
            return ear.recv(1) == b"?"
        except TimeoutError:
            return False


@pytest.mark.parametrize("site, portal", [(SERVER, PORTAL), (f"[{SERVER6}]", f"[{PORTAL6}]")],
                         ids=["ipv4", "ipv6"])
def test_a_browser_is_led_to_the_terms_and_one_tap_admits_it(net: Network, site: str, portal: str) -> None:
    _, _, lamps = district(net)
    phone = join(net.phone("phone", lamps[1]))
    assert ask_api(phone) == {"captive": True, "user-portal-url": PAGE}
    names = f"--host-resolver-rules=MAP portal.example {portal}, MAP news.example {site}, MAP * ~NOTFOUND"
    with phone.inside(), chromium(names, "--ignore-certificate-errors", "--no-proxy-server") as browser:
        browser.set_page_load_timeout(30)
        browser.get("http://news.example/")
        assert browser.current_url == PAGE
        browser.find_element(By.TAG_NAME, "button").click()
        wait_for("the welcome", lambda: "You are online" in browser.page_source)
        wait_for("the admission to spread", lambda: admitted_at(lamps[1]))
        browser.get("http://news.example/")
        assert NEWS in browser.page_source
        phone.roam(lamps[0])
        browser.get("http://news.example/?later")
        assert NEWS in browser.page_source
    for family in ["-4", "-6"]:
        answer = ask_api(phone, family)
        assert 86_300 < answer.pop("seconds-remaining") <= 86_401
        assert answer == {"captive": False, "user-portal-url": PAGE, "can-extend-session": True}
    assert "content-type: application/captive+json" in fetch(phone, "-i", SETTINGS["portal"]).lower()


def test_a_captive_phone_reaches_only_the_gateway_resolvers_and_listed_prefixes(net: Network) -> None:
    server, border, (near, far) = district(net)
    phone, friend = join(net.phone("phone", far)), join(net.phone("friend", near))
    accept(friend)
    assert fetch(phone, PAGE + "accept.cgi") == PAGE + "index.html"
    wait_for("the admission", lambda: is_online(friend))
    assert is_captive(phone)
    assert phone.pings(GATEWAY) and not phone.pings(friend.address) and not phone.pings(friend.address6())
    for address in [SERVER, SERVER6]:
        assert datagram_arrives(friend, server, address, 53)
        assert not datagram_arrives(phone, server, address, 53)
        with server.inside(), socket.create_server((address, 443), family=family_of(address)), phone.inside():
            with pytest.raises(ConnectionRefusedError):
                socket.create_connection((address, 443), timeout=5)
        far.reload(dns=[PORTAL, address])
        wait_for("the resolver", lambda: datagram_arrives(phone, server, address, 53))
        assert not datagram_arrives(phone, server, address, 54)
        far.reload(portal_prefixes=[PORTAL, PORTAL6, address])
        wait_for("the listed host", lambda: datagram_arrives(phone, server, address, 54))
        far.reload(**SETTINGS)
        wait_for("the host to close again", lambda: is_captive(phone))
    assert far.number("guard_not_admitted") > 0 and list(admitted_at(border)) == [friend.mac]
    far.reload(portal_page=None)
    wait_for("the wall to go", lambda: is_online(phone))
    assert far.ctl("captive", phone.address) == {"captive": False}


@pytest.mark.parametrize("address", [SERVER, SERVER6], ids=["ipv4", "ipv6"])
def test_a_redirect_outlasts_a_roam_and_closes_its_connection(net: Network, address: str) -> None:
    _, _, (near, far) = district(net)
    phone = join(net.phone("phone", far))
    phone.run("ethtool --offload wlan0 tx on tso on gso on")
    with phone.inside(), socket.create_connection((address, 80), timeout=10) as connection:
        phone.roam(near)
        connection.sendall(b"GET / HTTP/1.1\r\nCookie: " + b"x" * 5000 + b"\r\n\r\n")
        head, body = connection.makefile("rb").read().decode().split("\r\n\r\n")
    assert f"Location: {PAGE}\r\n" in head and int(head.split("Content-Length:")[1]) == len(body)
    wait_for("the connection to close", lambda: not phone.run("ss -Htn state connected exclude time-wait"), 5)
    near.kill()
    assert fetch(phone, SITES[0]) == PAGE


@pytest.mark.parametrize("address", [SERVER, SERVER6], ids=["ipv4", "ipv6"])
def test_a_spare_connection_from_before_the_admission_is_reset(net: Network, address: str) -> None:
    _, _, (lamp,) = district(net, 1)
    phone = join(net.phone("phone", lamp))
    with phone.inside():
        spare = socket.create_connection((address, 80), timeout=5)
    accept(phone)
    wait_for("the admission", lambda: is_online(phone))
    with spare, pytest.raises(ConnectionResetError):
        spare.sendall(b"GET / HTTP/1.1\r\n\r\n")
        spare.recv(1)


def test_an_admission_ends_on_time_even_with_no_daemon(net: Network) -> None:
    _, border, (lamp,) = district(net, 1)
    phone = join(net.phone("phone", lamp))
    began = time.monotonic()
    border.ctl("admit", phone.address6(), "4s")
    wait_for("the admission", lambda: is_online(phone), 3)
    lamp.kill()
    wait_for("its end", lambda: fetch(phone, SITES[0]) == PAGE, 8)
    assert time.monotonic() - began >= 4
    assert border.ctl("captive", phone.mac)["captive"] and admitted_at(border) == {}


def test_a_connection_waits_out_the_time_between_two_admissions(net: Network) -> None:
    server, border, (_, far) = district(net)
    phone = join(net.phone("phone", far))
    accept(phone)
    wait_for("the admission", lambda: is_online(phone))
    with Transfer(server, SERVER, phone) as download:
        download.wait_for_progress("the first admission")
        border.ctl("unadmit", phone.address)
        wait_for("the end", lambda: is_captive(phone))
        assert ask_api(phone)["captive"]
        # The server may still send what is in its buffer of 64 kB, but hears no acknowledgement.
        most = download.received + 100_000
        holds_for("the download stands still", lambda: download.received < most, 2)
        accept(phone, "-6")
        download.wait_for_progress("the second admission")


def test_terms_accepted_at_one_border_hold_at_another(net: Network) -> None:
    server = add_internet(net)
    serve_news(server)
    page = f"http://{PORTAL}/"
    west, east = lamps = net.line(2, portal_page=page)
    borders = [add_border(net, server, f"border{n}", n, portal_page=page, open_ports=[80]) for n in [1, 3]]
    for border, lamp in zip(borders, lamps):
        serve_portal(border)
        net.link(border, lamp)
    net.start(*borders, *lamps)
    phone = net.phone("phone", west)
    phone.lease(renew=True)
    assert fetch(phone, SITES[0]) == page
    assert wait_for("the page", lambda: fetch(phone, "-d", "", page + "accept.cgi")) == page + "welcome.html"
    wait_for("the admission to spread", lambda: all(admitted_at(border) for border in borders))
    net.links[0].cut()
    phone.roam(east)
    assert NEWS in wait_for("the news", lambda: fetch(phone, SITES[0]))
    assert '"captive":false' in fetch(phone, page + "api.cgi")


def test_an_old_disk_brings_back_no_admission_that_has_ended(net: Network) -> None:
    desk, spare = routers = net.line(2)
    net.start(*routers)
    lengths = {VISITOR: "1h", "02:00:00:00:99:02": "5s", "02:00:00:00:99:03": "7d"}
    for phone, length in lengths.items():
        spare.ctl("admit", phone, length)
    wait_for("the admissions to spread", lambda: admitted_at(desk).keys() == lengths.keys())
    spare.kill()
    desk.ctl("unadmit", "02:00:00:00:99:03")
    wait_for("the short one to end", lambda: list(admitted_at(desk)) == [VISITOR])
    desk.stop()
    net.start(spare)
    assert "02:00:00:00:99:03" in admitted_at(spare)
    net.start(desk)
    wait_for("both to agree", lambda: list(admitted_at(spare)) == list(admitted_at(desk)) == [VISITOR])


def test_a_power_cut_undoes_nothing_that_a_busy_portal_has_confirmed(net: Network) -> None:
    portal, other = routers = net.line(2)
    net.start(*routers)
    phones = [f"02:00:00:00:99:{number:02x}" for number in range(50)]  # more than the ration of writes
    for phone in phones:
        portal.ctl("admit", phone)
    portal.ctl("unadmit", phones.pop(0))
    for router in routers:
        router.kill()
    net.start(*routers)
    assert list(admitted_at(portal)) == phones
    wait_for("both to agree", lambda: list(admitted_at(other)) == phones)


def test_an_admission_that_cannot_be_saved_holds_but_is_not_confirmed(net: Network) -> None:
    portal, other = routers = net.line(2)
    net.start(*routers)
    with traced(portal, "-f", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=ENOSPC"):
        answer = portal.attempt(BUILD / "tidemeshctl", "admit", VISITOR)
        assert answer.returncode == 1 and "No space left" in answer.stderr
        assert list(wait_for("the admission to spread", lambda: admitted_at(other))) == [VISITOR]
    wait_for("the disk to be well", lambda: not portal.attempt(
        BUILD / "tidemeshctl", "admit", "02:00:00:00:99:02").returncode)
    for router in routers:
        router.kill()
    net.start(portal)
    assert VISITOR in admitted_at(portal)


def test_a_backup_restores_admissions(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    router.ctl("admit", VISITOR)
    router.kill()
    router.run("mv state backup")
    net.start(router)
    router.ctl("admit", other := "02:00:00:00:99:02")
    router.run(BUILD / "tidemeshctl", "restore", "backup")
    router.kill()
    net.start(router)
    assert list(admitted_at(router)) == [VISITOR, other]


def test_bad_requests_about_admissions_are_refused_with_their_cause(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    lengths = ["", "0s", "90", "-1h", "1.5h", "367d", "99999999999s"]
    for words, status, cause in [*[(["admit", "--", VISITOR, each], 2, "is not a length") for each in lengths],
                                 (["admit", "nobody"], 2, "not an IP or MAC address"),
                                 (["admit", "ff:ff:ff:ff:ff:ff"], 2, "multicast"),
                                 (["admit", "100.64.9.9"], 1, "no lease"), (["captive", SERVER], 1, "no lease"),
                                 (["unadmit", VISITOR], 1, "is not admitted")]:
        answer = router.attempt(BUILD / "tidemeshctl", *words)
        assert (answer.returncode, answer.stdout) == (status, "") and cause in answer.stderr, words
    router.stop()
    assert not (router.folder / "state/expiring").exists()


@pytest.mark.long
def test_a_dozen_busy_routers_ask_once_through_a_split_and_a_router_that_was_off(net: Network) -> None:
    server, border, lamps = district(net, 11)
    net.set_rate(2000)
    walker, late, stranger = [join(net.phone(name, lamps[1])) for name in ["walker", "late", "stranger"]]
    off, cut = lamps[10], net.links[5]
    off.kill()
    off.run(*off.program, "--config", "tidemesh.toml", "--clean")

    def visit(phone: Phone, lamp: Router) -> None:
        phone.roam(lamp)
        wait_for(f"{lamp.name} to host {phone.name}", lambda: lamp.hosts(phone.address))
        for site in SITES:
            answer = wait_for(site, lambda: fetch(phone, site))
            assert answer == PAGE if phone is stranger else NEWS in answer, (phone.name, lamp.name)

    assert is_captive(walker)
    accept(walker)
    wait_for("the admission", lambda: is_online(walker))
    with Transfer(server, SERVER, walker) as ipv4, Transfer(server, SERVER6, walker) as ipv6:
        cut.cut()
        wait_for("the split", lambda: border.number("routers") == 7)
        accept(late, "-6")
        lamps[8].ctl("admit", VISITOR)
        for lamp in lamps[2:6]:
            visit(walker, lamp)
        lamps[5].kill()
        net.start(lamps[5])
        visit(walker, lamps[5])
        cut.mend()
        off.start()
        net.settle(border, *lamps)
        for lamp in lamps[6:]:
            for phone in [walker, late, stranger]:
                visit(phone, lamp)
        for download in [ipv4, ipv6]:
            download.wait_for_progress("the walk")
    assert not ask_api(late)["captive"] and ask_api(stranger, "-6")["captive"]

    for router in [border, *lamps]:
        router.kill()
    net.start(border, *lamps)
    for router in [border, *lamps]:
        assert set(admitted_at(router)) == {walker.mac, late.mac, VISITOR}, router.name
    for phone in [walker, late, stranger]:
        visit(phone, lamps[0])
