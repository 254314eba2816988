"""The README's policy is valid, and its commands print what it shows."""

import re

from harness import ROOT

README = (ROOT / "README.md").read_text()


def block(language):
    return re.search(rf"```{language}\n(.*?)```", README, re.DOTALL)[1]


def test_the_policy_is_valid(fleet):
    path = fleet.folder / "readme.toml"
    path.write_text(block("toml"))
    assert "is valid" in fleet.tariff("policy", "validate", path).stdout


def test_the_commands_print_the_lines_shown(fleet):
    _, *steps = block("console").split("$ tariff ")
    assert len(steps) == 3
    for step in steps:
        command, *shown = step.splitlines()
        result = fleet.tariff(*command.split())
        # Depths and prices follow the load, so only each line's first word is compared.
        printed = {line.split()[0] for line in (result.stdout + result.stderr).splitlines() if line}
        assert {line.split()[0] for line in shown} <= printed
