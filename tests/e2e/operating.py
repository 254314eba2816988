"""What the tests of the operator's commands share."""

import dataclasses
import json
import os
import re
import shutil

import pytest

from harness import wait_for

# With --cell-hosts 2, east has two cells. Light traffic and a long deadline, so that on a busy machine any
# refusal is still the fault of the change under test.
ROOMY_FLEET = """
seed = 1
duration_s = 3600
deadline_ms = 1000
regions.east = { hosts = { gen2 = 2, gen3 = 2 }, rate = 100, rtt_ms = { west = 20 } }
regions.west = { hosts = { gen2 = 2 }, rate = 50 }
"""
ROOMY_FLAGS = ("--cell-hosts", "2")
FEATURES = ("--features", "200,200,1")


def need(program):
    """Skips the test without this program, except in CI."""
    if not shutil.which(program) and not os.environ.get("CI"):
        pytest.skip(f"{program} is not installed")


def ask(fleet, *arguments):
    return json.loads(fleet.tariff(*arguments, "--json").stdout)


def await_status(fleet, holds, what):
    return wait_for(lambda: holds(status := ask(fleet, "status")) and status, what)


def region_of(status, name):
    return next(region for region in status["regions"] if region["name"] == name)


def rank(fleet, *arguments, command="rank", value=1000):
    """One answer. By default the request is worth the deepest depth."""
    return ask(fleet, command, *FEATURES, "--value", value, *arguments)["answer"]


def await_deepest(fleet, *arguments, value=1000, stop="DEEPEST"):
    """An explained answer, once the prices of an idle fleet have fallen to nothing."""

    def deepest():
        answer = rank(fleet, *arguments, command="explain", value=value)
        return answer["explanation"]["stop"] == stop and answer

    return wait_for(deepest, "prices to fall")


def edited_policy(fleet, edit):
    """The path of a file with the stored policy after `edit`."""
    path = fleet.folder / "edited.toml"
    path.write_text(edit(fleet.tariff("policy", "show").stdout))
    return path


def samples(node):
    """The node's metrics, by name and labels."""
    lines = [line.rpartition(" ") for line in node.get().splitlines() if line and not line.startswith("#")]
    assert len(lines) == len({series for series, _, _ in lines}), f"{node.name} repeats a series"
    return {series: float(value) for series, _, value in lines}


def await_answers(nodes, count=50):
    """Returns once these hosts have given `count` more answers between them."""

    def total():
        return sum(samples(node)["tariff_host_answers_total"] for node in nodes)

    goal = total() + count
    wait_for(lambda: total() >= goal, f"answers from {[node.name for node in nodes]}")


def failures(rows):
    assert rows
    return [row for row in rows if row["outcome"] != "answered"]


def host_of(row):
    return f"{row['region']}/{row['class']}/{row['host']}"


def like(fleet, node, name, /, **flags):
    """A new node whose command is that of `node` with other flags."""
    flags["http"] = f"{fleet.ip}:{12000 + len(fleet.nodes)}"
    command = list(node.command)
    for flag, value in flags.items():
        command[command.index(f"--{flag}") + 1] = str(value)
    log = str(fleet.folder / (re.sub(r"\W", "-", name) + ".log"))
    return dataclasses.replace(node, name=name, command=command, http=flags["http"], log=log)


def list_cells(fleet):
    """Only a cell that the policy lists has hosts of its own. The demo's are labels of matchers."""
    tables = ""
    for cell in sorted({host.cell for host in fleet.find("host")}):
        hosts = [host for host in fleet.find("host") if host.cell == cell]
        matchers = [matcher.address for matcher in fleet.find("matcher") if matcher.cell == cell]
        tables += f'\n[cells.{cell}]\nregion = "{hosts[0].region}"\nmatchers = {json.dumps(matchers)}\n'
        for hardware in sorted({host.name.split("/")[1] for host in hosts}):
            numbers = [int(host.name.split("/")[2]) for host in hosts if f"/{hardware}/" in host.name]
            tables += f"hosts.{hardware} = {{ first = {min(numbers)}, count = {len(numbers)} }}\n"
    policy = edited_policy(fleet, lambda text: re.sub(r"^hosts = .*\n", "", text, flags=re.M) + tables)
    fleet.tariff("policy", "apply", policy, "--wait")
