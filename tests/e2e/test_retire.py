"""An operator's commands in a fleet without cells."""

import signal

from harness import wait_for
from operating import ROOMY_FLEET, ask, await_status, region_of


def test_hosts_are_listed_and_a_lost_regions_floor_is_freed(make_fleet, monkeypatch):
    fleet = make_fleet("fleet_budget = 0.5\n" + ROOMY_FLEET)

    def listed():
        return {host["name"] for host in ask(fleet, "status", "--hosts")["hosts"]}

    def east_has(status):
        return sum(hardware.get("allowance", 0) for hardware in region_of(status, "east")["classes"])

    wait_for(lambda: listed() == {node.name for node in fleet.find("host")}, "every host to be listed")
    typo = fleet.tariff("drain", "east/gen2/typo", check=False)
    assert (typo.returncode, "status --hosts" in typo.stderr) == (2, True), typo.stderr
    early = fleet.tariff("retire", "west", check=False)
    assert (early.returncode, "still running" in early.stderr) == (3, True), early.stderr

    for node in fleet.find("matcher", "west") + fleet.find("host", "west"):
        node.send_signal(signal.SIGSTOP)
    await_status(fleet, lambda status: region_of(status, "west")["unknown_hosts"] == 2, "west's silence")
    status = await_status(fleet, lambda status: region_of(status, "west")["stranded"] > 0, "a stranded floor")
    assert east_has(status) < 2.9
    wait_for(lambda: fleet.tariff("retire", "west", check=False).returncode == 0, "west to be retired")
    assert "the floor of west" in fleet.tariff("policy", "history").stdout
    await_status(fleet, lambda status: 2.95 < east_has(status) < 3.01, "east to have the whole cap")
