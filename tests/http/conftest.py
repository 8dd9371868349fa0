import pytest
from browser import Browser
from fake_dashboard import FakeDashboard


@pytest.fixture(scope="session")
def browser():
    with Browser() as driver:
        yield driver


@pytest.fixture
def page(browser):
    """The browser, for a test that must raise no script or security error."""
    yield browser
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


@pytest.fixture
def server(page):
    with FakeDashboard() as process:
        page.get(process.url)
        page.shows("#total-alive", "3,999 / 4,000")
        yield process
        page.get("about:blank")
    assert process.returncode == 0


@pytest.fixture
def phone(page):
    screen = {"width": 390, "height": 750, "deviceScaleFactor": 1, "mobile": True}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    page.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    yield page
    page.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": False})
    page.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


@pytest.fixture
def laptop(page):
    screen = {"width": 1366, "height": 650, "deviceScaleFactor": 1, "mobile": False}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    yield page
    page.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
