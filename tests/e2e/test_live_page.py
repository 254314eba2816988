"""The live page, in a browser."""

import itertools
import re
import signal
import struct
import time

import grpc
import pytest

from harness import wait_for
from operating import await_status, edited_policy, need, region_of, samples

TWO_PRODUCTS = """
seed = 1
duration_s = 3600
products = { default = { salt = 0 }, ads = { salt = 1 } }
surfaces.feed = { product = "default", share = 0.5, value_median = 1, value_sigma = 1 }
surfaces.ads = { product = "ads", share = 0.5, value_median = 1, value_sigma = 1 }
regions.east = { hosts = { gen2 = 2 }, rate = 50 }
"""


@pytest.fixture
def browser():
    need("chromedriver")
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service

    options = webdriver.ChromeOptions()
    # Its own sandbox cannot start as root. It resolves no names, so it reaches only the fleet.
    for flag in ("--headless", "--no-sandbox", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver


def test_regions_without_traffic_keep_legible_labels(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    measure = """
        const box = (node) => node.getBoundingClientRect().toJSON();
        return [...document.querySelectorAll("#flows svg, #flows text")].map(box);"""
    picture, *labels = wait_for(lambda: browser.execute_script(measure), "the flows")
    assert len(labels) == 2 + 4 * 3
    assert all(picture["top"] <= label["top"] and label["bottom"] <= picture["bottom"] for label in labels)
    for a, b in itertools.combinations(labels, 2):
        beside = a["right"] < b["left"] or b["right"] < a["left"]
        # A label's box is a little taller than its letters.
        assert beside or abs(a["top"] - b["top"]) > 0.8 * a["height"]


def test_the_live_page_follows_the_fleet(fleet, browser):
    def text(element):
        return browser.execute_script("return document.getElementById(arguments[0]).textContent", element)

    def count(selector):
        return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)

    coordinator = fleet.find("coordinator")[0]
    markup = "<img src=x onerror=alert(1)>"
    with fleet.load():
        browser.get(f"http://{coordinator.http}/")
        wait_for(lambda: count("#flows .ribbon") >= 3 and count("#depths rect") == 25, "the pictures")
        assert (count("#spend-chart .series"), count("#regions tr")) == (3, 12)
        wait_for(lambda: not text("answers").startswith("0"), "the gateways to report")

        fleet.tariff("drain", "west", "--wait", "-m", markup)
        wait_for(lambda: "Drained: west" in text("notices") and count("#flows .abroad"), "the drain")
        wait_for(lambda: "in force everywhere" in text("version"), "the version")
        assert markup in text("versions") and count("img") == 0
        fleet.nodes["east/gen1/0"].stop()
        wait_for(lambda: "east/gen1/0 is silent" in text("laggards"), "the laggard")
    assert browser.get_log("browser") == []

    coordinator.stop()
    wait_for(lambda: "No news from this coordinator" in text("notices"), "the page to own up")
    fleet.start(coordinator)
    wait_for(lambda: "No news" not in text("notices"), "the page to recover")


def test_the_live_page_says_what_a_tight_budget_does(fleet, browser):
    def text():
        return browser.execute_script("return document.body.textContent")

    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    with fleet.load():
        fleet.tariff("budget", 0.2, "--wait")
        wait_for(lambda: "of 2.40 lanes" in text() and "resting" in text(), "hosts to rest")
        for matcher in fleet.find("matcher", "west"):
            matcher.stop()
        wait_for(lambda: re.search(r"stranded with silent hosts: [0-9.]+ in west", text()), "the warning")
        wait_for(lambda: "spend is unknown: 4 in west" in text() and "? / 3.60" in text(), "west's spend")
        assert "≥" in browser.execute_script("return document.getElementById('spend').textContent")
        series = samples(fleet.find("coordinator")[0])
        assert series['tariff_region_unknown_hosts{region="west"}'] == 4
        assert 'tariff_region_spend_lanes{region="west"}' not in series
    assert browser.get_log("browser") == []


def text_of(browser, element):
    return browser.execute_script("return document.getElementById(arguments[0]).textContent", element)


def tone_of(browser, element):
    return browser.execute_script("return document.getElementById(arguments[0]).className", element)


def test_the_live_page_shows_a_cap_on_power_in_kilowatts(fleet, browser):
    policy = edited_policy(fleet, lambda text: re.sub(r"\[classes\.\w+\]", r"\g<0>\nwatts = 100", text))
    fleet.tariff("policy", "apply", policy)
    fleet.tariff("budget", 0.9, "--kw")
    fleet.tariff("budget", 0.2, "--kw", "--region", "east")
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    wait_for(lambda: "of 0.90 kW" in text_of(browser, "spend"), "the fleet's budget")
    wait_for(lambda: "/ 0.20 kW" in text_of(browser, "regions"), "the region's budget")
    assert browser.get_log("browser") == []


def test_the_live_page_shows_what_is_not_heard_as_unknown(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    with fleet.load():
        wait_for(lambda: re.match(r"[1-9]", text_of(browser, "answers")), "the gateways to report")
        wait_for(lambda: "good" in tone_of(browser, "version"), "a whole fleet")
    for node in fleet.find("gateway") + fleet.find("matcher", "west"):
        node.stop()
    # The tile shows "?" as soon as one gateway is silent, while the others' last reports still count.
    wait_for(lambda: "no gateway reports" in text_of(browser, "refusals"), "the traffic to be unknown")
    assert text_of(browser, "refusals").startswith("?")
    wait_for(lambda: "? / 4" in text_of(browser, "regions"), "west's hosts to be unknown")
    assert "Gateways whose traffic is unknown" in text_of(browser, "notices")
    assert "good" not in tone_of(browser, "version")
    assert "? / ?" in text_of(browser, "regions") and "when last heard" in text_of(browser, "versions")
    assert "0" not in text_of(browser, "flows")
    assert "? answers/s" in fleet.tariff("status").stdout
    assert browser.get_log("browser") == []


def await_health(fleet, browser, health, tone):
    """Returns the status once it and the page both give this verdict."""
    status = await_status(fleet, lambda seen: seen["health"] == health, health)
    wait_for(lambda: text_of(browser, "health").startswith(health.title()), f"the page to say {health}")
    assert tone_of(browser, "health").split() == ["pill", *tone.split()]
    assert (tone == "good") <= ("good" in tone_of(browser, "version")) <= (tone in ("good", ""))
    return status


@pytest.mark.parametrize("kind", ["host", "matcher"])
def test_an_outage_shows_with_the_refusals_that_the_library_makes(fleet, browser, kind):
    coordinator = fleet.find("coordinator")[0]
    browser.get(f"http://{coordinator.http}/")
    assert "p99_ms" not in await_health(fleet, browser, "IDLE", "")["traffic"]
    assert "no requests" in text_of(browser, "refusals")
    with fleet.load():
        await_health(fleet, browser, "SERVING", "good")
        for node in fleet.find(kind):
            node.stop()
        await_health(fleet, browser, "DOWN", "bad")
        # Each region's callers send 150 a second.
        wait_for(lambda: "p99 ? of" in text_of(browser, "answers"), "the latency to be unknown")
        await_status(
            fleet,
            lambda seen: all(100 < region["traffic"]["refusals"] < 200 for region in seen["regions"]),
            "each region's refusals",
        )
        wait_for(lambda: "100.00% of requests" in text_of(browser, "refusals"), "the refusals")
        wait_for(lambda: "p99 ? ms" in fleet.tariff("status").stdout, "status to agree")
        series = samples(coordinator)
        assert series['tariff_fleet_health{health="down"}'] == 1
        assert not [each for each in series if "latency" in each]
    await_health(fleet, browser, "DOWN", "bad")
    assert browser.get_log("browser") == []


def test_an_outage_shows_with_the_refusals_of_plain_calls(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    for node in fleet.find("host"):
        node.stop()
    with grpc.insecure_channel(fleet.find("gateway")[0].address, [("grpc.enable_http_proxy", 0)]) as channel:
        rank = channel.unary_unary("/tariff.v1.Ranking/Rank")
        await_health(fleet, browser, "DOWN", "bad")
        features = b"\x2a\x18" + struct.pack("<3d", 99, 99, 1)
        wait_for(lambda: rank(features) and "100.00% of" in text_of(browser, "refusals"), "the refusals")
    assert "p99 ? of" in text_of(browser, "answers")


def test_a_lost_region_shows_in_each_caption_that_leaves_it_out(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    captions = [f"{picture}-gaps" for picture in ("spend", "price", "latency", "flow", "depth")]
    with fleet.load():
        await_health(fleet, browser, "SERVING", "good")
        for node in [node for node in fleet.nodes.values() if node.region == "west"]:
            node.stop()
        wait_for(lambda: all(text_of(browser, it).startswith("without") for it in captions), "the captions")
        await_health(fleet, browser, "IMPAIRED", "warn")
        assert "at the gateways that report" in text_of(browser, "answers")
        assert "at the gateways that report" in text_of(browser, "refusals")
        assert text_of(browser, "spend").count("≥") == 2
        for node in fleet.find("gateway", "east") + fleet.find("gateway", "central"):
            node.stop()
        await_health(fleet, browser, "UNHEARD", "bad")
    assert browser.get_log("browser") == []


def test_the_live_page_keeps_time_through_a_pause_of_its_coordinator(fleet, browser):
    coordinator = fleet.find("coordinator")[0]
    browser.get(f"http://{coordinator.http}/")
    wait_for(lambda: text_of(browser, "versions"), "the page")
    fleet.tariff("pin", "--wait")
    wait_for(lambda: "Pinned to" in text_of(browser, "notices"), "the pin")
    coordinator.send_signal(signal.SIGSTOP)
    paused = time.monotonic()
    try:
        wait_for(lambda: re.search(r"are ([7-9]|\d\d) s old", text_of(browser, "notices")), "their age")
        assert "Pinned to" in text_of(browser, "notices")
        assert "in force" not in text_of(browser, "version") and "bad" in tone_of(browser, "version")
    finally:
        pause = time.monotonic() - paused
        coordinator.send_signal(signal.SIGCONT)
    wait_for(lambda: "No news" not in text_of(browser, "notices"), "the page to recover")
    age_of_mark = """
        const chart = document.getElementById("spend-chart");
        const place = (selector, name) => Number(chart.querySelector(selector).getAttribute(name));
        const [left, right] = [place(".grid", "x1"), place(".grid", "x2")];
        const labels = [...chart.querySelectorAll("text")].map((label) => label.textContent);
        const span = parseInt(labels.find((label) => label.endsWith("s ago")));
        return (span * (right - place(".change", "x1"))) / (right - left);"""
    wait_for(lambda: browser.execute_script(age_of_mark) >= pause, "the change at its age", timeout_s=3)


def test_charts_and_a_selection_outlast_a_restart_whose_errors_are_plain(fleet, browser):
    def read(expression):
        return browser.execute_script(f"return {expression}")

    def points():
        return (read("document.querySelector('#spend-chart .series')?.getAttribute('d')") or "").count(",")

    def await_notice(words):
        wait_for(lambda: f"coordinator: {words}. These" in read("notices.textContent"), words)

    coordinator = fleet.find("coordinator")[0]
    with fleet.load():
        browser.get(f"http://{coordinator.http}/")
        wait_for(lambda: points() >= 10, "ten points")
        ends = "[1, 5].flatMap((at) => [versions.children[at].firstChild, 1])"
        read(f"getSelection().setBaseAndExtent(...{ends})")
        assert "Last change" in read("String(getSelection())")
        coordinator.send_signal(signal.SIGSTOP)
        await_notice("it does not answer")
        coordinator.stop()
        await_notice("it cannot be reached")
        before = points()
        fleet.start(coordinator)
        wait_for(lambda: read("document.body.className") == "", "the page to recover")
        assert points() >= before
        assert "Last change" in read("String(getSelection())")


def test_a_phone_shows_prices_and_the_names_of_depths(fleet, browser, tmp_path):
    phone = {"width": 360, "height": 2400, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")

    def boxes(selector):
        measure = "[...document.querySelectorAll(arguments[0])].map((it) => it.getBoundingClientRect())"
        return browser.execute_script(f"return {measure}", selector)

    with fleet.load():
        names = wait_for(lambda: len(found := boxes("#depths td:first-child")) > 3 and found, "depths")
        prices = boxes("#regions td:is(:nth-child(5), :nth-child(6))")
        browser.save_screenshot(str(tmp_path / "phone.png"))
    assert len(prices) == 24
    assert all(0 <= box["left"] < box["right"] <= 360 for box in names + prices)
    assert all(a["bottom"] <= b["top"] + 1 for a, b in itertools.pairwise(names))


def test_a_selected_headline_still_tells_of_an_outage(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    await_health(fleet, browser, "IDLE", "")
    browser.execute_script("getSelection().setBaseAndExtent(health.firstChild, 0, health.firstChild, 4)")
    for node in fleet.find("host"):
        node.stop()
    await_health(fleet, browser, "DOWN", "bad")


@pytest.mark.parametrize("kind", ["host", "matcher"])
def test_the_headline_names_every_region_that_has_lost_nodes(fleet, browser, kind):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    for node in fleet.find(kind, "central") + fleet.find(kind, "west"):
        node.stop()
    wait_for(lambda: all(it in text_of(browser, "health") for it in ("central", "west")), "both names")


def test_the_chart_takes_no_spend_from_before_a_cut_for_an_overspend(shared_fleet, browser):
    # A real fleet's spend is too uneven to assert on, so the page is told of a cut from 4 lanes to 1.
    cut = """
        const real = fetch;
        window.samples = new Set();
        window.fetch = async (path, options) => {
          if (path === "history.json") return Response.json([]);
          const status = await (await real(path, options)).json();
          const count = samples.add(status.sampled_s).size;
          status.spend_predates_change = count > 1 && count < 7;
          const figures = { budget: count > 1 ? 1 : 4, spend: count < 7 ? 3 : 0.9 };
          for (const region of status.regions) Object.assign(region, figures);
          return Response.json(status);
        };"""
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": cut})
    browser.get(f"http://{shared_fleet.find('coordinator')[0].http}/")
    wait_for(lambda: browser.execute_script("return samples.size") > 7, "the spend to settle")
    limit, line = browser.execute_script("""
        const read = (kind, name) => document.querySelector(`#spend-chart .${kind}`).getAttribute(name);
        return [read("limit", "y1"), read("series", "d")];""")
    assert min(map(float, re.findall(r",([\d.]+)", line))) > float(limit)


def test_the_headline_names_regions_that_have_lost_their_standby(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    await_health(fleet, browser, "IDLE", "")
    for region in ("central", "west"):
        fleet.find("matcher", region)[0].stop()

    def forgotten(status):
        return status["laggard_count"] == 0 and sum(it["live_matchers"] for it in status["regions"]) == 4

    assert await_status(fleet, forgotten, "the dead matchers to be forgotten")["health"] == "IMPAIRED"
    wait_for(lambda: "no standby matcher runs in central, west" in text_of(browser, "health"), "both names")


def test_a_lost_region_shows_no_older_version_than_before(shared_fleet, browser):
    # A real fleet cannot be killed at will between its matchers' reports of a version and its gateways'.
    lost = """
        const real = fetch;
        window.fetch = async (path, options) => {
          if (path === "history.json") return Response.json([]);
          const status = await (await real(path, options)).json();
          const silent = { unknown_hosts: 4, version_in_force: "53", version_last_heard: "54" };
          Object.assign(status.regions[0], silent);
          return Response.json(status);
        };"""
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": lost})
    browser.get(f"http://{shared_fleet.find('coordinator')[0].http}/")
    wait_for(lambda: "54 when last heard" in text_of(browser, "versions"), "the version")


def test_a_change_that_was_in_force_is_only_unconfirmed_once_its_region_is_lost(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    await_health(fleet, browser, "IDLE", "")
    fleet.tariff("budget", 0.9, "--wait")
    first, second = fleet.find("matcher", "west")
    first.stop()
    await_status(fleet, lambda seen: seen["health"] == "IMPAIRED" and not seen["laggards"], "no laggard")
    fleet.tariff("budget", 0.2, "--wait")
    await_status(fleet, lambda seen: seen["in_force"], "the cut")
    for node in [second, *fleet.find("host", "west")]:
        node.stop()
    await_status(fleet, lambda seen: region_of(seen, "west")["unknown_hosts"] == 4, "west to be silent")
    assert "stored, but NOT CONFIRMED by every node in west (" in fleet.tariff("status").stdout
    wait_for(lambda: "not confirmed by every node in west;" in text_of(browser, "version"), "the page")


def test_no_product_shows_zero_refusals_while_all_are_refused(make_fleet, browser):
    fleet = make_fleet(TWO_PRODUCTS)
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    column = "return [...products.rows].map((row) => row.cells[3].textContent)"
    with fleet.load():
        for node in fleet.find("host"):
            node.stop()
        await_health(fleet, browser, "DOWN", "bad")
        wait_for(lambda: browser.execute_script(column) == ["?", "?"], "the refusals to be unknown")


def test_the_banner_names_a_cap_and_a_staged_change(make_fleet, browser):
    fleet = make_fleet(TWO_PRODUCTS)
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    fleet.tariff("cap", "set", "heatwave", 1.5, "--lanes", "--region", "east", "--for", "1h")
    staged = fleet.folder / "ads.toml"
    table = fleet.tariff("policy", "show", "--product", "ads").stdout
    staged.write_text("deadline_ms = 150\n" + table)
    fleet.tariff("stage", "start", staged, "--share", 0.1)
    for words in (r"Caps: heatwave \(1.50 lanes for east until 20", r"Staged: .+ for ads \(10% of users\)"):
        wait_for(lambda: re.search(words, text_of(browser, "notices")), words)
    assert browser.get_log("browser") == []


def test_the_banner_names_each_products_pin_and_shadow_mode(make_fleet, browser):
    fleet = make_fleet(TWO_PRODUCTS)
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    fleet.tariff("pin", "200_none", "--product", "ads")
    wait_for(lambda: "Pinned to: 200_none for ads." in text_of(browser, "notices"), "the pin")
    fleet.tariff("pin", "200_none", "--product", "ads", "--shadow")
    wait_for(lambda: "Shadow mode serves: 200_none for ads." in text_of(browser, "notices"), "shadow mode")
    assert "pinned" not in (text_of(browser, "notices") + text_of(browser, "products")).lower()


def test_long_names_are_cut_off_at_no_width(make_fleet, browser):
    fleet = make_fleet("""
        seed = 1
        duration_s = 3600
        regions.northamerica_northeast_montreal_2 = { hosts = { gen2 = 2 }, rate = 50 }""")
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    cut_off = """
        return [...document.querySelectorAll("th, td, dt, dd, #flows text, .legend span")].filter((node) => {
          const [own, card] = [node, node.closest("section")].map((it) => it.getBoundingClientRect());
          return own.width > 0 && (own.left < card.left || own.right > card.right);
        }).length;"""
    wait_for(lambda: "montreal" in text_of(browser, "flows"), "the flows")
    for width in (1400, 1120, 960, 720, 400):
        window = {"width": width, "height": 2000, "deviceScaleFactor": 1, "mobile": False}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", window)
        wait_for(lambda: browser.execute_script(cut_off) == 0, f"all to fit in {width} px")
