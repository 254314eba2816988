"""Status, metrics and alert rules."""

import json
import re
import signal
import subprocess

from harness import ROOT, TARIFF, popen, wait_for
from operating import ROOMY_FLEET, await_answers, await_status, need, region_of, samples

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
        labels = r'\b(region|class|member|scorer|of|product)="'
        return re.sub(labels, r'\1="of-the-target", exported_\1="', series[0])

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
    exported = metric_names(" ".join(each for series in scraped.values() for each in series))
    assert metric_names(RULES.read_text()) <= exported
    assert exported <= metric_names((ROOT / "docs" / "metrics.md").read_text())


def test_every_role_counts_the_answers_that_hosts_give(make_fleet):
    # The deadline is long, since a router does not count an answer that a busy machine has made late.
    fleet = make_fleet(ROOMY_FLEET)
    with fleet.load():
        await_answers(fleet.find("host"), 1000)
        for role in ("gateway", "matcher", "host"):
            assert sum(samples(node)[f"tariff_{role}_answers_total"] for node in fleet.find(role)) >= 900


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
