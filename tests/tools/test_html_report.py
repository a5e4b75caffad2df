"""report.html in headless Chromium, from runs in the simulator."""

import json
import subprocess
from pathlib import Path
from typing import Any, Iterator, Mapping

import pytest
from selenium.webdriver import Chrome, Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.select import Select

from rig import BUILD, SOURCE
from rig.browser import COUNT_PIXELS, chromium

Line = Mapping[str, object]

# Four routers in a row, cut in the middle from 5 s to 15 s. Ten phones join on one side, and ten more
# bring the same addresses to the other.
SPLIT: list[Line] = [
    {"scenario": "split", "seconds": 30},
    *({"router": 10 + at, "x": 100 * at, "y": 40 * (at % 2), "uplink": at == 0} for at in range(4)),
    *({"link": [10 + at, 11 + at]} for at in range(3)),
    {"phone": 77, "at": 10},
    {"t": 2, "do": "roam", "phone": 77, "to": 11},
    {"t": 5, "do": "cut", "links": [[11, 12]]},
    *({"t": 7, "do": "join", "phone": phone, "at": 10} for phone in range(10)),
    *({"t": 8.5, "do": "join", "phone": 10 + phone, "at": 13, "address_of": phone} for phone in range(10)),
    {"t": 15, "do": "mend", "links": [[11, 12]]},
]


class Page:
    def __init__(self, browser: Chrome, folder: Path) -> None:
        self.browser = browser
        self.folder = folder

    def open(self, scenario: list[Line], lab: str = "tidemesh-lab") -> Any:
        """Runs the scenario, opens its page, and returns report.json."""
        path, out = self.folder / "scenario.jsonl", self.folder / "out"
        path.write_text("".join(json.dumps(line) + "\n" for line in scenario))
        done = subprocess.run([BUILD / lab, "run", path, "--engine", "sim", "--out", out])
        assert done.returncode in (0, 1)
        # Away from the other outputs, to show that it needs none.
        self.browser.get((out / "report.html").rename(self.folder / "report.html").as_uri())
        return json.loads((out / "report.json").read_text())

    def __getitem__(self, name: str) -> WebElement:
        return self.browser.find_element(By.ID, name)

    def slide_to(self, second: int) -> None:
        self["time"].send_keys(Keys.HOME + Keys.RIGHT * second)

    def pixels(self, canvas: str, colour: str) -> int:
        """How many have one of the style sheet's colours."""
        return int(self.browser.execute_script(COUNT_PIXELS, self[canvas], colour))


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Page]:
    with chromium() as browser:
        yield Page(browser, tmp_path)


def test_the_verdict_is_that_of_report_json(page: Page) -> None:
    report = page.open(SPLIT)
    assert page["verdict"].text == "Every promise held"
    assert not page["trouble"].is_displayed()
    for name, result in report["promises"].items():
        checked = result["checked"]
        assert (f"held {checked:,} time" if checked else "never came up") in page[name].text


def test_a_failed_run_says_why(page: Page, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TIDEMESH_BREAK", "drop_flooded_leases")
    lines = (SOURCE / "tests/scenarios/reordering.jsonl").read_text().splitlines()
    page.open([json.loads(line) for line in lines], lab="tests/broken/broken-lab")
    assert page["verdict"].text == "Failed"
    assert "broken" in page["lease_known"].text
    assert "lease_known" in page["violations"].text


def test_the_slider_shows_the_split_and_its_conflicts(page: Page) -> None:
    page.open(SPLIT)
    page.slide_to(1)
    assert page["moment"].text == "1 phone · 1 fragment · 0 routers and 0 links down · 0 conflicts"
    assert page.pixels("map", "router") > 0 and page.pixels("map", "down") == 0

    page.slide_to(12)
    assert page["moment"].text.startswith("21 phones · 2 fragments · 0 routers and 1 link down")
    assert page.pixels("map", "down") > 0 and page.pixels("map", "conflict") > 0

    page.slide_to(29)
    assert page["moment"].text == "21 phones · 1 fragment · 0 routers and 0 links down · 0 conflicts"
    assert page.pixels("map", "conflict") == 0


def test_the_charts_show_data_and_faults(page: Page) -> None:
    page.open(SPLIT)
    for chart in ["gaps", "shares"]:
        for colour in ["near", "bad", "good"]:
            assert page.pixels(chart, colour) > 0, (chart, colour)


def test_a_journey_leads_to_its_moment(page: Page) -> None:
    page.open(SPLIT)
    phones = Select(page["phone"])
    next(option for option in phones.options if option.text.startswith("Phone 77")).click()
    roam = next(row for row in page["journey"].find_elements(By.TAG_NAME, "li") if "router 11" in row.text)
    assert "handover gap" in roam.text
    roam.find_element(By.TAG_NAME, "button").click()
    assert page["clock"].text == "2 s"


def test_scenario_text_stays_text(page: Page) -> None:
    name = "</script><!--<script><b id=bold>é & @RUN@ @SCRIPT@</b>"
    page.open([{"scenario": name, "seconds": 1}, {"router": 0}])
    assert page["name"].text == name
    assert page.browser.find_elements(By.ID, "bold") == []
