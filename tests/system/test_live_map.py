"""The live map in headless Chromium, which runs in the namespace of the router that serves it."""

from selenium.webdriver import Chrome, Keys
from selenium.webdriver.common.by import By

from rig import Network, wait_for
from rig.border import add_border, add_internet
from rig.browser import COUNT_PIXELS, chromium

MARKUP = "<img src=x onerror=alert(1)>"


def wait_for_text(browser: Chrome, part: str, text: str) -> None:
    wait_for(f"{text!r} in #{part}", lambda: text in browser.find_element(By.ID, part).text)


def search(browser: Chrome, what: str, answer: str) -> None:
    box = browser.find_element(By.ID, "what")
    box.clear()
    box.send_keys(what + Keys.ENTER)
    wait_for_text(browser, "found", answer)


def pixels(browser: Chrome, colour: str) -> int:
    return int(browser.execute_script(COUNT_PIXELS, browser.find_element(By.ID, "map"), colour))


def test_the_map_follows_the_district_and_finds_a_phone(net: Network) -> None:
    lamps = net.line(4)
    lamps[1].configure(name=MARKUP)
    border = add_border(net, add_internet(net), map_listen="127.0.0.1:9642")
    net.link(border, lamps[0])
    lossy = net.link(lamps[1], lamps[3], loss=0.4)
    net.start(border, *lamps)
    phone = net.phone("phone", lamps[1])
    phone.lease(renew=True)
    assert "admin.surveys" not in border.ctl("status")["counters"]

    with border.inside(), chromium() as browser:
        browser.get("http://127.0.0.1:9642/")
        wait_for_text(browser, "verdict", "No router reports trouble")
        wait_for_text(browser, "moment", "5 routers in this fragment")
        wait_for_text(browser, "crowds", f"{MARKUP}: 1 phone")
        assert pixels(browser, "router") > 0 and pixels(browser, "down") == 0

        unmarked = pixels(browser, "path")
        search(browser, phone.mac, f"is at {MARKUP}, 2 hops from here")
        assert pixels(browser, "path") > unmarked + 100
        browser.execute_script("map.zoomBy(16)")
        search(browser, "R3", "r3: 0 phones")
        assert pixels(browser, "path") > 20
        browser.execute_script("map.zoomBy(1 / 16)")
        search(browser, "100.64.9.9", "No lease is known")
        search(browser, "1.2.3", "is not an IP or MAC address")

        lamps[0].reload(lease_s=1)
        wait_for_text(browser, "troubled", "r0: its status lists 1 fault")

        wait_for_text(browser, "bad-links", "r3")
        lossy.cut()
        net.links[1].cut()
        wait_for_text(browser, "moment", "3 routers in this fragment \u00b7 2 not heard")
        wait_for_text(browser, "troubled", "r3: not heard since")
        assert pixels(browser, "down") > 0

        # The far side of a split may have no positions here, and must not squeeze the rest into a corner.
        xs = browser.execute_script("""
            const at = (lng) => ({ properties: { location: { lat: 0, lng } } });
            nodes = [at(0), at(0.02), ...Array(600).fill({ properties: {} })];
            return layOut([]).map(([x]) => x);""")
        assert (min(xs), max(xs)) == (xs[0], xs[1])

    for path in ["ban?" + phone.mac, "metrics"]:
        assert "404" in border.attempt(f"busybox wget -qO- http://127.0.0.1:9642/{path}").stderr
