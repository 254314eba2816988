"""What a command says to an operator whose certificate has been revoked."""

import shutil
from contextlib import closing

from by_hand import ByHand
from harness import ROOT


def test_a_revoked_operators_command_exits_with_7(tmp_path):
    with closing(ByHand(tmp_path)) as fleet:
        unaware = shutil.copytree(fleet.certs, tmp_path / "unaware")
        fleet.tariff("certs", fleet.certs, "--revoke", fleet.certs / "operator.crt")
        fleet.start_store("--new")
        fleet.start_coordinator("--policy", ROOT / "tests/net/policy.toml")
        for certs in (unaware, fleet.certs):
            for words in (["status"], ["budget", 0.5]):
                result = fleet.run(*words, "--certs", certs)
                assert result.returncode == 7 and "revoked" in result.stderr, result.stderr
