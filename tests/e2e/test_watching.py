"""Status, metrics, alert rules and the live page."""

import itertools
import json
import re
import signal
import struct
import subprocess
import time

import grpc
import pytest

from harness import ROOT, TARIFF, popen, wait_for
from operating import await_answers, await_status, need, region_of, samples

RULES = ROOT / "deploy" / "alerts.yml"


def metric_names(text):
    text = re.sub(r"_seconds_(bucket|sum|count)\b", "_seconds", text)
    return set(re.findall(r"\b(?:tariff|process)_[a-z0-9_]*[a-z0-9]", text))


def daemons(fleet):
    return [node for node in fleet.nodes.values() if node.kind != "store"]


def test_the_alert_rules_fire_as_their_tests_say():
    need("promtool")
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", RULES], check=True)
    subprocess.run(["promtool", "test", "rules", RULES.with_name("alerts_test.yml")], check=True)


def test_the_alert_rules_hold_where_targets_have_labels_of_the_same_names(tmp_path):
    need("promtool")

    def as_scraped(series):
        return re.sub(r'\b(region|class|member|scorer|of)="', r'\1="of-the-target", exported_\1="', series[0])

    tests = re.sub(r"series: '.*'", as_scraped, RULES.with_name("alerts_test.yml").read_text())
    (tmp_path / "tests.yml").write_text(tests)
    (tmp_path / "alerts.yml").write_text(RULES.read_text())
    subprocess.run(["promtool", "test", "rules", tmp_path / "tests.yml"], check=True)


def test_each_alert_has_a_test_and_a_section_in_the_runbook():
    alerts = set(re.findall(r"alert: (\w+)", RULES.read_text()))
    assert alerts == set(re.findall(r"^## (Tariff\w+)", (ROOT / "docs" / "runbook.md").read_text(), re.M))
    assert alerts == set(re.findall(r'alertname="(\w+)"', RULES.with_name("alerts_test.yml").read_text()))


def test_every_role_exports_what_the_rules_and_the_manual_name(shared_fleet):
    with shared_fleet.load():
        await_answers(shared_fleet.find("host"), 1000)
        scraped = {node.name: samples(node) for node in daemons(shared_fleet)}
    for name, series in scraped.items():
        assert series["tariff_fleet_version" if "coordinator" in name else "tariff_version"] >= 1
        assert series["process_cpu_seconds_total"] > 0, name
        # Nothing is labelled by host, cell or request, so a scrape does not grow with the fleet.
        assert not [each for each in series if re.search(r"[{,](host|cell|user|surface)=", each)], name
    for role in ("gateway", "matcher", "host"):
        assert sum(series.get(f"tariff_{role}_answers_total", 0) for series in scraped.values()) >= 900
    exported = metric_names(" ".join(each for series in scraped.values() for each in series))
    assert metric_names(RULES.read_text()) <= exported
    assert exported <= metric_names((ROOT / "docs" / "metrics.md").read_text())


def test_every_roles_metrics_are_well_formed(shared_fleet):
    need("promtool")
    for node in {node.kind: node for node in daemons(shared_fleet)}.values():
        subprocess.run(["promtool", "check", "metrics"], input=node.get(), text=True, check=True)


def test_status_names_the_laggards(shared_fleet):
    nodes = [shared_fleet.nodes[name] for name in ("west/gen2/1", "central-gateway-0")]
    expected = {"west/gen2/1", "central/gateway/0"}
    await_status(shared_fleet, lambda status: status["health"] == "IDLE", "a whole fleet")
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    try:
        status = await_status(
            shared_fleet, lambda seen: {node["name"] for node in seen["laggards"]} == expected, "the names"
        )
        assert region_of(status, "west")["live_hosts"] == 3
        assert "west/gen2/1 is silent" in shared_fleet.tariff("status").stdout
    finally:
        for node in nodes:
            node.send_signal(signal.SIGCONT)
    await_status(shared_fleet, lambda status: not status["laggards"], "their return")


def test_coordinators_tell_which_store_member_is_down(shared_fleet):
    def down():
        found = samples(shared_fleet.find("coordinator")[0])
        members = shared_fleet.addresses("store")
        return [each for each in members if not found[f'tariff_store_member_up{{member="{each}"}}']]

    member = shared_fleet.find("store")[-1]
    wait_for(lambda: not down(), "a whole store")
    member.stop()
    try:
        wait_for(lambda: down() == [member.address], "the member to be missed")
    finally:
        shared_fleet.start(member)
    wait_for(lambda: not down(), "its return")


def test_status_can_be_watched(shared_fleet):
    command = [TARIFF, "status", "--watch", "--json"]
    with popen(command, env=shared_fleet.env, stdout=subprocess.PIPE) as watch:
        try:
            assert [len(json.loads(watch.stdout.readline())["regions"]) for _ in range(2)] == [3, 3]
        finally:
            watch.terminate()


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


def test_the_live_page_shows_what_is_not_heard_as_unknown(fleet, browser):
    browser.get(f"http://{fleet.find('coordinator')[0].http}/")
    with fleet.load():
        wait_for(lambda: re.match(r"[1-9]", text_of(browser, "answers")), "the gateways to report")
        wait_for(lambda: "good" in tone_of(browser, "version"), "a whole fleet")
    for node in fleet.find("gateway") + fleet.find("matcher", "west"):
        node.stop()
    wait_for(lambda: text_of(browser, "refusals").startswith("?"), "the traffic to be unknown")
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
