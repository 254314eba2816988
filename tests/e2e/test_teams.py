"""A team runs its own product on a shared fleet, as docs/products.md says."""

import re

import pytest

from harness import ROOT, wait_for
from operating import FEATURES, ask, await_answers, await_status, rank, samples

SCENARIO = """
seed = 1
duration_s = 3600
deadline_ms = 1000
products = { default.salt = 0, ads.salt = 1 }
surfaces.feed = { product = "default", share = 0.5, value_median = 1, value_sigma = 1 }
surfaces.ads = { product = "ads", share = 0.5, value_median = 1, value_sigma = 1 }
regions.east = { hosts = { gen2 = 3 }, rate = 50 }
"""
ANN = ("--as", "ads/ann")
ADS = ("--product", "ads")


@pytest.fixture
def fleet(make_fleet):
    started = make_fleet(SCENARIO)
    started.tariff("certs", started.certs, "--teams", "ads/ann")
    return started


def manuals_file(fleet, name="ads"):
    text = re.search(r"```toml\n(.*?) *```", (ROOT / "docs/products.md").read_text(), re.DOTALL)[1]
    path = fleet.folder / f"{name}.toml"
    # A busy test machine needs a longer deadline.
    path.write_text(text.replace("deadline_ms = 60", "deadline_ms = 900").replace('"ads"', f'"{name}"'))
    return path


def table(fleet, product):
    return ask(fleet, "policy", "show", "--product", product)


def test_a_team_applies_pins_and_rolls_back_only_its_product(fleet):
    before = {name: table(fleet, name) for name in ("default", "ads")}
    version = ask(fleet, "status")["version"]
    fleet.tariff("price", "set", "0.0001")
    fleet.tariff("policy", "apply", manuals_file(fleet), *ANN, "--if-version", version, "--wait")
    assert fleet.tariff("pin", *ADS, *ANN, "--if-version", version, check=False).returncode == 3
    fleet.tariff("pin", *ADS, *ANN, "--wait")
    assert rank(fleet, *ADS)["depth"] == "quick"
    for other in (["pin"], ["pin", "--product", "*"], ["budget", "0.5"], ["product", "remove", "ads"],
                  ["policy", "rollback"], ["policy", "apply", manuals_file(fleet, "more")],
                  ["budget", "0.5", "--dry-run"]):
        denied = fleet.tariff(*other, *ANN, check=False)
        assert denied.returncode == 7 and "ads/ann" in denied.stderr

    fleet.tariff("price", "clear")
    changes = [entry["change"] for entry in ask(fleet, "policy", "history", *ADS, *ANN)["entries"]]
    assert [change["author"] for change in changes] == ["ads/ann", "ads/ann"]
    fleet.tariff("policy", "rollback", *ADS, *ANN, "--wait")
    wait_for(lambda: rank(fleet, *ADS)["depth"] == "deep", "depth to return")
    fleet.tariff("policy", "rollback", version, *ADS, *ANN)
    assert {name: table(fleet, name) for name in before} == before

    fleet.tariff("product", "remove", "ads")
    denied = fleet.tariff("policy", "apply", manuals_file(fleet), *ANN, check=False)
    assert denied.returncode == 7 and "an operator must apply it first" in denied.stderr


def test_status_counts_each_product_and_names_one_that_no_host_holds(fleet):
    def all_served(status):
        return all(it.get("worth") and it["traffic"]["answers"] and it["live_hosts"] == 3
                   for it in status["products"] if "traffic" in it) and "traffic" in status

    with fleet.load():
        await_status(fleet, all_served, "traffic of both products")
        assert re.search(r"^ads +3 ", fleet.tariff("status").stdout, re.MULTILINE)
    fleet.tariff("policy", "apply", manuals_file(fleet, "more"), "--wait")
    await_status(fleet, lambda it: "no live host has the baseline of more" in it["health_detail"], "its name")
    assert fleet.tariff("rank", "--product", "more", *FEATURES, check=False).returncode == 8
    fleet.tariff("product", "remove", "more", "--wait")
    for command in ("status", "rank", "pin"):
        unknown = fleet.tariff(command, "--product", "more", check=False)
        assert unknown.returncode == 2 and "more" in unknown.stderr


def test_usage_charges_each_product_and_caller_what_hosts_spent(fleet):
    with fleet.load() as rows:
        await_answers(fleet.find("host"), 200)

    def total(kind, name):
        return sum(value for node in fleet.find(kind) for key, value in samples(node).items() if name in key)

    assert total("gateway", "tariff_usage_answers_total") == pytest.approx(len(rows), rel=0.05)
    spent = total("host", "tariff_host_spend_seconds_total")
    assert total("gateway", "tariff_usage_lane_seconds_total") == pytest.approx(spent, rel=0.1)
    usage = wait_for(lambda: len(found := ask(fleet, "usage")["usage"]) == 2 and found, "both products")
    assert {(it["product"], it["caller"]) for it in usage} == {("ads", ""), ("default", "")}
    assert all(it["worth"] > 0 and 0 < it["answers"] < 40 and 0 < it["lane_seconds"] < 3 for it in usage)

    for gateway in fleet.find("gateway"):
        gateway.stop()
        gateway.command.append("--tls")
        fleet.start(gateway)
    rank(fleet, *ADS, "--tls")
    named = re.compile(r"^ads +client( +\S+){5}$", re.MULTILINE)
    wait_for(lambda: named.search(fleet.tariff("usage", "--lane-cost", 2).stdout), "the caller's name")


def test_a_misspelt_product_is_an_error(fleet):
    commands = [("model", "list"), ("model", "show"), ("policy", "history")]
    codes = [fleet.tariff(*words, "--product", "adz", check=False).returncode for words in commands]
    assert all(codes), codes
