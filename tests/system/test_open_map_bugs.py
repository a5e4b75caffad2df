"""The live map in Chromium, where it tells the operator something untrue."""

import contextlib
import json
from typing import Iterator

from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By

from rig import Network, Router, holds_for, wait_for
from rig.browser import chromium
from rig.open_bug import open_bug, the_bug
from test_live_map import search, wait_for_text
from test_open_client_bugs import street

MAP = "127.0.0.1:9642"
# In one turn of the page, so that the first is still waiting for its router when the second ends.
SEARCH_FOR_EACH = """
for (const what of arguments) {
  byId("what").value = what;
  byId("search").requestSubmit();
}
"""


@contextlib.contextmanager
def map_at(router: Router, moment: str) -> Iterator[Chrome]:
    with router.inside(), chromium() as browser:
        browser.get(f"http://{MAP}/")
        wait_for_text(browser, "moment", moment)
        yield browser


def text_of(browser: Chrome, part: str) -> str:
    return str(browser.find_element(By.ID, part).text)


@open_bug("a request has no deadline, and the next waits for it")
def test_the_map_says_that_it_is_out_of_date_once_its_router_falls_silent(net: Network) -> None:
    _, border, lamp = street(net, map_listen=MAP)
    net.start(border, lamp)
    with map_at(border, "2 routers in") as browser, border.paused(), the_bug():
        wait_for_text(browser, "verdict", "out of date")


@open_bug("the search takes the first router with that name")
def test_a_search_finds_the_router_that_has_replaced_one_with_its_name(net: Network) -> None:
    old, desk, new = net.line(3, map_listen=MAP)
    for number, router in enumerate([old, new], 1):
        router.configure(name="pier-7")
        router.run(f"ip link set dev to-r1 address 02:00:00:0a:00:0{number}")  # which gives its id
    net.start(old, desk)
    wait_for("its name", lambda: "pier-7" in [row["name"] for row in desk.ctl("routers")])
    old.kill()
    net.start(new)
    with map_at(desk, "2 routers in this fragment \u00b7 1 not heard") as browser:
        wait_for_text(browser, "troubled", "pier-7: not heard")
        search(browser, "pier-7", "pier-7:")
        with the_bug():
            assert "0 phones" in text_of(browser, "found")


@open_bug("the page keeps whichever answer ends last")
def test_the_answer_to_a_search_does_not_replace_that_to_a_later_one(net: Network) -> None:
    routers = net.line(2, map_listen=MAP)
    net.start(*routers)
    with map_at(routers[0], "2 routers in") as browser:
        browser.execute_script(SEARCH_FOR_EACH, "100.64.9.9", "nowhere")
        wait_for("an answer", lambda: text_of(browser, "found"))
        with the_bug():
            holds_for("it is the later one", lambda: "nowhere" in text_of(browser, "found"), 30)


@open_bug("the page goes by the nesting of the coordinates, and not by the type")
def test_points_are_not_joined_into_a_street(net: Network) -> None:
    router, _ = net.line(2, map_listen=MAP, position=[53.5, 9.9])
    net.start(router)
    benches = {"type": "MultiPoint", "coordinates": [[9.9, 53.5], [9.91, 53.5], [9.91, 53.51]]}
    with map_at(router, "1 router in") as browser:
        browser.find_element(By.ID, "streets").send_keys(str(router.write("benches.json", json.dumps(benches))))
        said = wait_for("an answer", lambda: text_of(browser, "found"))
        with the_bug():
            assert "no lines" in said
