"""Headless Chromium, for the lab's report and the live map."""

import contextlib
import os
import shutil
from typing import Iterator

from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service

COUNT_PIXELS = r"""
const [canvas, name] = arguments;
const wanted = colour(name).match(/\w\w/g).map((part) => parseInt(part, 16));
const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
let count = 0;
for (let at = 0; at < data.length; at += 4) count += wanted.every((v, i) => Math.abs(v - data[at + i]) < 4);
return count;
"""


@contextlib.contextmanager
def chromium(*flags: str) -> Iterator[Chrome]:
    options = ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for flag in ["--headless", "--disable-gpu", "--window-size=1300,1200", "--disable-background-networking",
                 "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", *flags]:
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options) as browser:
        yield browser
        # Script errors land here, and so does any request that the page's own policy refused.
        assert browser.get_log("browser") == []
