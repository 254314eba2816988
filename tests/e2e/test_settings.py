"""A daemon that cannot start says why."""

import subprocess

import pytest

from harness import TARIFF, loopback_address

GOOD = 'certs = "certs"\nregion = "east"\ncoordinators = ["{ip}:1"]\n[gateway]\n'


@pytest.mark.parametrize("text, words", [
    (GOOD + "numbr = 1", "fleet.toml:5: a gateway has no setting numbr"),
    (GOOD + "number = 'one'", "fleet.toml:5: "),
    (GOOD + "listen = 'nowhere'", 'fleet.toml:5: --listen: "nowhere" is not HOST:PORT'),
    (GOOD + "listen = ", "fleet.toml:5: "),
    ("listen = '{ip}:2'\n" + GOOD, "fleet.toml:1: listen is not shared by all roles; put it under [gateway]"),
    (GOOD + "[gateways]\ntls = true", "fleet.toml:5: gateways is no role's table; the tables are"),
    (GOOD + "[[host]]", "fleet.toml:5: host is no role's table"),
    (GOOD + "[gateway.advertise]\ntls = true", "fleet.toml:5: a setting is text, a number"),
    (GOOD + "memory_mb = 64\nmemory-mb = 32", "is also set under another spelling"),
    (GOOD + "certs = 'elsewhere'", "elsewhere/ca.crt: No such file"),
    (GOOD + "bind = 'nonsense'", "cannot bind to nonsense"),
    (GOOD + "listen = '{ip}:12000'\nhttp = '{ip}:12000'", "Address already in use"),
    ("certs = 'certs'", "--region is required"),
])
def test_bad_settings(tmp_path, text, words):
    subprocess.run([TARIFF, "certs", tmp_path / "certs"], check=True)
    (tmp_path / "fleet.toml").write_text(text.format(ip=loopback_address()))
    result = subprocess.run([TARIFF, "gateway", "--config", "fleet.toml"], cwd=tmp_path, capture_output=True,
                            text=True, timeout=60)
    assert result.returncode > 0 and words in result.stderr


@pytest.mark.parametrize("table", ["coordinator", "relay", "matcher", "router", "host", "proxy"])
def test_the_table_of_another_role_is_passed_over(tmp_path, table):
    (tmp_path / "fleet.toml").write_text(f"[{table}]\nname = 'other'\n[gateway]\ncerts = 'certs'")
    result = subprocess.run([TARIFF, "gateway", "--config", "fleet.toml"], cwd=tmp_path, capture_output=True,
                            text=True, timeout=60)
    assert "--region is required" in result.stderr


def test_a_folder_is_no_empty_file_of_settings(tmp_path):
    command = [TARIFF, "gateway", "--config", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode > 0 and "Is a directory" in result.stderr
