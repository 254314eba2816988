"""A store on a machine that is too busy to start etcd quickly."""

import os
import shutil
from contextlib import closing
from pathlib import Path

from harness import Fleet


def test_a_fleet_starts_though_etcd_needs_longer_than_an_election(tmp_path, monkeypatch):
    slow = tmp_path / "bin/etcd"
    slow.parent.mkdir()
    slow.write_text(f'#!/bin/sh\nsleep 4\nexec {shutil.which("etcd")} "$@"\n')
    slow.chmod(0o755)
    monkeypatch.setenv("PATH", f"{slow.parent}:{os.environ['PATH']}")
    with closing(Fleet(tmp_path)) as fleet:
        assert "Stored as version" in fleet.tariff("budget", 0.5).stdout
        for member in fleet.find("store"):
            assert "stopping to compare logs" not in Path(member.log).read_text()
