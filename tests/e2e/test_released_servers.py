"""The folders of released servers and joined hosts open whole. tests/released/record-servers.sh made them."""

import json
import tarfile
import tomllib
from contextlib import closing

import pytest

from harness import wait_for
from servers import Servers
from test_released_data import Release, assert_holds, recorded_addresses

RECORDED_IPS = {"a": 130, "b": 131, "c": 132, "kept": 140, "revoked": 141}


class ReleasedServers(Servers):
    def ip(self, name):
        return f"127.177.159.{RECORDED_IPS[name]}"


@pytest.mark.parametrize("recorded, names", [("one-server", "a"), ("three-servers", "abc")])
def test_a_fleet_that_lost_power_goes_on_from_its_folders(tmp_path, monkeypatch, recorded, names):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    with tarfile.open(Release("0.6.0").folder / f"{recorded}.tar.xz") as archive:
        archive.extractall(tmp_path)
    # The manual's step for a copy of the only voter's folder.
    (tmp_path / "a/sole-voter").unlink(missing_ok=True)
    with recorded_addresses("servers"), closing(ReleasedServers(tmp_path)) as fleet:
        for name in names:
            fleet.restart(name)
        for name in "kept", "revoked":
            fleet.host(name, "--join", fleet.ip("a"))
        for name in names:
            fleet.await_answer(name)
        assert fleet.failure("revoked")[0] == 7
        shown = wait_for(lambda: fleet.run("a", "policy", "show").stdout, "the policy")
        assert_holds(tomllib.loads(shown), tomllib.loads((tmp_path / "shown.toml").read_text()))
        history = json.loads(fleet.tariff("a", "policy", "history", "--json"))["entries"]
        assert_holds(history, json.loads((tmp_path / "history.json").read_text())["entries"])
        machines = fleet.tariff("a", "machines", "list")
        assert machines.split() == (tmp_path / "machines.txt").read_text().split()
        fleet.tariff("a", "budget", 0.2, "--kw", "--region", "local")
