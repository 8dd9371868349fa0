"""Headless Chromium, and the ways in which the tests read the dashboard's page."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1600,1100",
]

# The colour of the heat map at a share of its height and width.
PIXEL = """
const canvas = document.getElementById("matrix");
const at = (share) => Math.floor(share * canvas.width);
return [...canvas.getContext("2d").getImageData(at(arguments[1]), at(arguments[0]), 1, 1).data];
"""

# Whether nothing hides or clips the middle of an element.
IN_VIEW = """
const { x, y, width, height } = arguments[0].getBoundingClientRect();
return arguments[0].contains(document.elementFromPoint(x + width / 2, y + height / 2));
"""

SHORTEN = """
const [names, most, done] = arguments;
import("/labels.js").then(({ shorten }) => done(shorten(names, (text) => text.length <= most)));
"""

CENTRE = """
arguments[0].scrollIntoView({ block: "center" });
return arguments[0].getBoundingClientRect();
"""


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        super().__init__(service=Service(shutil.which("chromedriver")), options=options)

    def one(self, selector):
        return self.find_element(By.CSS_SELECTOR, selector)

    def count(self, selector):
        return self.execute_script(
            "return document.querySelectorAll(arguments[0]).length", selector
        )

    def until(self, condition, what):
        WebDriverWait(self, 60, poll_frequency=0.1).until(lambda _: condition(), what)

    def shows(self, selector, text):
        self.until(lambda: text in self.one(selector).text, f"{selector} never showed {text!r}")

    def has(self, selector, number):
        self.until(lambda: self.count(selector) == number, f"never {number} of {selector}")

    def is_in_view(self, selector):
        return self.execute_script(IN_VIEW, self.one(selector))

    def touch(self, selector, *fingers):
        """Each finger is a list of places to pass through, as shares of the element's size."""
        box = self.execute_script(CENTRE, self.one(selector))

        def send(kind, places):
            points = [
                {"id": finger, "x": box["x"] + x * box["width"], "y": box["y"] + y * box["height"]}
                for finger, (x, y) in enumerate(places)
            ]
            self.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})

        for step, places in enumerate(zip(*fingers)):
            send("touchMove" if step else "touchStart", places)
        send("touchEnd", [])

    def labels(self, names, longest):
        return self.execute_async_script(SHORTEN, names, longest)

    def colour(self, row, column):
        return self.execute_script(PIXEL, row, column)

    def hue(self, row, column):
        red, green, blue, alpha = self.colour(row, column)
        if alpha == 0:
            return "blank"
        if red > green > blue:
            return "hot"
        return "violet" if blue > red > green else "cool"
