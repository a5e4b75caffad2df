"""The live map in headless Chromium, which runs in the namespace of the router that serves it."""

import json

from selenium.webdriver import Chrome, Keys
from selenium.webdriver.common.by import By

from rig import Network, wait_for
from rig.border import add_border, add_internet
from rig.browser import COUNT_PIXELS, chromium

MARKUP = "<img src=x onerror=alert(1)>"

# In place of the router's answer: 1,200 routers on a waterfront, of which every hundredth has two faults.
LARGE_DISTRICT = """
const nodes = [...Array(1200).keys()].map((n) => ({ node: { id: `${n}`, label: `lamp-${n}`, properties: {
  state: "up", ready: true, disk: "ok", phones: n % 90, faults: n % 100 ? 0 : 2, uplink_state: "working",
  fault_texts: n % 100 ? [] : ["mesh1 is not up", arguments[0]],
  location: { lng: 9.9 + (n % 120) * 0.0007, lat: 53.5 + Math.floor(n / 120) * 0.0005 } } } }));
const links = [1, 120].flatMap((step) => nodes.slice(step).map((_, n) =>
  ({ link: { source: `${n}`, target: `${n + step}`, cost: 1.1, properties: {} } })));
ask = async () => [{ graph: { label: "large" } }, ...nodes, ...links];
"""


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
        wait_for_text(browser, "troubled", "lease_s")
        search(browser, "r0", "The likeliest cause of bad service: ")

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


def test_a_large_district_has_names_every_fault_and_the_operators_streets(net: Network) -> None:
    router, _ = net.line(2, map_listen="127.0.0.1:9642")
    net.start(router)
    quay = {"type": "LineString", "coordinates": [[9.89, 53.50225, 4], [9.99, 53.50225, 4]]}
    streets = {"type": "FeatureCollection", "features": [
        {"type": "Feature", "geometry": geometry, "properties": {"name": MARKUP}}
        for geometry in [quay, None, {"type": "Point", "coordinates": [9.9, 53.5]}]]}

    def load() -> None:
        browser.get("http://127.0.0.1:9642/")
        browser.execute_script(LARGE_DISTRICT, MARKUP)
        wait_for_text(browser, "moment", "1,200 routers")

    def give(name: str, text: str, answer: str) -> None:
        browser.find_element(By.ID, "streets").send_keys(str(router.write(name, text)))
        wait_for_text(browser, "found", answer)

    with router.inside(), chromium() as browser:
        load()
        wait_for_text(browser, "troubled", f"lamp-1100: mesh1 is not up; {MARKUP}")
        labelled = browser.execute_script("return map.labelled")
        assert {f"lamp-{n}" for n in range(0, 1200, 100)} <= set(labelled) and len(labelled) < 150
        assert pixels(browser, "label") > 0 and pixels(browser, "street") < 100
        give("text.json", "streets", "text.json cannot be drawn")
        give("metres.json", json.dumps(quay | {"coordinates": [[500_000, 5_900_000]] * 2}), "not in degrees")
        give("quay.json", json.dumps(streets), "quay.json: 1 line.")
        load()
        assert pixels(browser, "street") > 500
        on_quay, below, above = browser.execute_script(
            "return [map.onScreen(map.streets[0][0]), map.points[480], map.points[600]].map(([, y]) => y)")
        assert above < on_quay < below
        browser.execute_script("map.zoomBy(16)")
        assert any(label not in labelled for label in browser.execute_script("return map.labelled"))
