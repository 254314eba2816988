"""What a key is good for in other hands, and after it is revoked."""

import json
import shutil
import subprocess
from contextlib import closing
from urllib.request import urlopen

import pytest

from example_fleet import EXAMPLES, ExampleFleet
from harness import TARIFF, wait_for
from known_bug import known_bug, promise

PLACE = ["--region", "local", "--class", "standard"]


class KeyedFleet(ExampleFleet):
    """Its two hosts have a key each, beside the shared one."""

    def begin(self):
        policy = self.folder.parent / "policy.toml"
        text = (EXAMPLES / "python/policy.toml").read_text()
        depths = "[scorers]\nlight = { item_cost_us = 1 }\n[depths]\nquick = { stages = [{ light = 100 }] }\n"
        policy.write_text(text[: text.index("[scorers]")] + depths + text[text.index("[classes"):])
        self.start(policy)
        self.certs = self.folder / "certs"
        names = ",".join(f"local/standard/{name}" for name in ("0-1", "rank-a", "any"))
        self.tariff("certs", self.certs, "--host-keys", names)

    def tariff(self, *words):
        return subprocess.run([TARIFF, *words], capture_output=True, text=True, timeout=60).stdout

    def run_host(self, name, number, key, *flags):
        """`key` is a folder within the fleet's credentials."""
        own = self.folder / f"{name}-certs"
        own.mkdir()
        for file in (self.certs / "ca.crt", *(self.certs / key).glob("host.*")):
            shutil.copy(file, own)
        place = [*PLACE, "--matchers", f"{self.ip}:7410,{self.ip}:7411"]
        place += [] if number is None else ["--number", number]
        return self.spawn(name, TARIFF, "host", *place, "--ranker", "fennel", "--certs", own, *flags)

    def answers_at(self, port):
        """By the host that has its pages there."""
        with urlopen(f"http://{self.ip}:{port}/metrics", timeout=60) as page:
            lines = page.read().decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith("tariff_host_answers_total "))

    def log(self, name):
        return (self.folder.parent / f"{name}.log").read_text()

    def matchers_say(self, words):
        return all(words in (self.folder / f"matcher{seat}.log").read_text() for seat in (0, 1))

    def answering_host(self):
        reply = self.tariff("rank", "--gateways", self.gateway, "--json", "--features", "200,90,1")
        return json.loads(reply or "{}").get("answer", {}).get("host")


@pytest.fixture
def keyed(tmp_path):
    with closing(KeyedFleet(tmp_path)) as fleet:
        fleet.begin()
        yield fleet


def test_a_host_does_not_start_with_anothers_key(keyed):
    for number in (1, "any"):
        assert keyed.run_host(f"wrong-{number}", number, "host/local/standard/0").wait(timeout=60) == 2
        assert "host.crt is for local/standard/0" in keyed.log(f"wrong-{number}")
    keyed.run_host("right", "any", "host/local/standard/any")
    wait_for(keyed.answering_host, "an answer")


@pytest.mark.parametrize("name", ["1", "rank-a"])
def test_a_host_takes_its_name_from_its_own_key(keyed, name):
    keyed.run_host("host", None, f"host/local/standard/{name}")
    assert wait_for(keyed.answering_host, "an answer") == f"local/standard/{name}"
    assert f"this host is local/standard/{name}" in keyed.log("host")


def test_a_second_host_with_the_shared_key_answers_in_a_name_only_once_the_first_has_gone(keyed):
    # A matcher to which the first has no link yet would take the second, which is a known issue.
    wait_for(lambda: (keyed.folder / "matcher1.log").exists() and keyed.matchers_say("ready"), "matchers")
    first = keyed.run_host("first", 0, ".")
    wait_for(keyed.answering_host, "an answer")
    keyed.run_host("second", 0, ".", "--http", f"{keyed.ip}:7490")
    wait_for(lambda: "has the same identity" in keyed.log("second"), "both to be linked")
    for _ in range(20):
        wait_for(keyed.answering_host, "an answer")
    assert keyed.answers_at(7490) == 0
    first.kill()
    wait_for(lambda: keyed.answering_host() and keyed.answers_at(7490) > 0, "its successor's answer")


def test_revoking_the_shared_key_puts_its_holder_out_without_a_restart(keyed):
    keyed.run_host("thief", 0, ".")
    wait_for(lambda: keyed.answering_host() == "local/standard/0", "the thief's answer")
    keyed.run_host("honest", 1, "host/local/standard/1")
    assert "revoked" in keyed.tariff("certs", keyed.certs, "--revoke", keyed.certs / "host.crt")
    wait_for(lambda: keyed.matchers_say("certificate revoked"), "both matchers to end its links")
    wait_for(lambda: keyed.answering_host() == "local/standard/1", "the other host's answer")
    assert "local/standard/0" not in {keyed.answering_host() for _ in range(10)}


@pytest.fixture
def rekeyed(keyed):
    """Its host started with the shared key, and has since been handed one for another name."""
    keyed.run_host("host", None, ".")
    wait_for(keyed.answering_host, "an answer")
    for file in (keyed.certs / "host/local/standard/rank-a").glob("host.*"):
        shutil.copy(file, keyed.folder / "host-certs")
    wait_for(lambda: "host.crt is for local/standard/rank-a" in keyed.log("host"), "it to keep its key")
    return keyed


def test_a_host_that_keeps_its_key_still_heeds_revocations(rekeyed):
    # Only the host hears of this one.
    copy = shutil.copytree(rekeyed.certs, rekeyed.folder / "copy")
    rekeyed.tariff("certs", copy, "--revoke", copy / "router.crt")
    shutil.copy(copy / "ca.crt", rekeyed.folder / "host-certs")
    wait_for(lambda: "certificate revoked" in rekeyed.log("host"), "the host to end its links")


@known_bug("a host takes the name of a new key only when it starts")
def test_a_host_that_has_its_own_key_outlasts_the_shared_one(rekeyed):
    rekeyed.tariff("certs", rekeyed.certs, "--revoke", rekeyed.certs / "host.crt")
    wait_for(lambda: rekeyed.matchers_say("certificate revoked"), "both matchers to end its links")
    promise(any(rekeyed.answering_host() for _ in range(2)), "it no longer serves")
