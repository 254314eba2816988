"""examples/cpp-ranker, built outside the tree against the installed package, in a running fleet."""

import base64
import json
import re
import shutil
import subprocess
from contextlib import closing

import numpy as np
import pytest

from example_fleet import EXAMPLES, ExampleFleet
from harness import BIN, wait_for

STAGES = {
    "quick": [(512, 1000)],
    "wide": [(512, 5000)],
    "careful": [(512, 5000), (8192, 500)],
    "thorough": [(512, 5000), (8192, 500), (131072, 50)],
}


def mix(x):
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return x ^ (x >> np.uint64(31))


def right_answer(query, depth):
    seed = np.zeros(1, np.uint64)
    for letter in query.encode():
        seed = mix(seed + np.uint64(letter))
    items = np.arange(5000, dtype=np.uint64)
    for dimensions, count in STAGES[depth]:
        items = items[:count]
        steps = np.arange(1, dimensions + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        vectors = (mix(np.r_[seed, mix(items)][:, None] + steps) >> np.uint64(11)) / 2**53 - 0.5
        items = items[np.argsort(-vectors[1:] @ (vectors[0] / (np.arange(dimensions) + 2000)))]
    return items[:5].tolist()


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    folder = tmp_path_factory.mktemp("outside")
    shutil.copytree(EXAMPLES / "cpp-ranker", folder / "source")
    # Libraries built for a sanitizer link only into programs that are.
    flags = re.search(r"^CMAKE_CXX_FLAGS:STRING=(.*)", (BIN.parent / "CMakeCache.txt").read_text(), re.M)[1]
    for arguments in (
        ["--install", BIN.parent, "--component", "libraries", "--prefix", folder / "prefix"],
        ["-S", "source", "-B", "build", f"-DCMAKE_PREFIX_PATH={folder}/prefix", f"-DCMAKE_CXX_FLAGS={flags}"],
        ["--build", "build", "-j3"],
    ):
        subprocess.run(["cmake", *arguments], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    return folder / "build"


def test_serves_its_own_stages_on_several_threads(built, tmp_path):
    with closing(ExampleFleet(tmp_path)) as fleet:
        fleet.start(EXAMPLES / "cpp-ranker/policy.toml")
        hosts = [fleet.add_host(number, built / "search-host", "--lanes", 2) for number in (0, 1)]

        def ask(value, query):
            command = [built / "search-client", fleet.gateway, str(value), query]
            return subprocess.run(command, capture_output=True, text=True, timeout=60)

        def depth_of(value, query):
            words = ask(value, query).stdout.split()
            if words:
                assert [int(item) for item in words[1:]] == right_answer(query, words[0])
            return words[:1]

        wait_for(lambda: depth_of(100, "tariff") == ["thorough"])
        assert depth_of(0, "tariff") == ["quick"]
        assert "the payload must hold a query" in ask(1, "").stderr

        hosts[0].terminate()
        assert hosts[0].wait(timeout=30) == 0
        wait_for(lambda: depth_of(100, "another query") == ["thorough"])


def test_a_gateway_of_ones_own_estimates_with_its_model(built, tmp_path):
    with closing(ExampleFleet(tmp_path)) as fleet:
        fleet.start(EXAMPLES / "cpp-ranker/policy.toml")
        fleet.add_host(0, built / "search-host", "--lanes", 2)
        address = f"{fleet.ip}:7401"
        fleet.spawn("own", built / "search-gateway", "--region", "local", "--number", 1, "--listen", address,
                    "--coordinators", f"{fleet.ip}:7420", "--certs", fleet.folder / "certs")

        def depth_of(query):
            fields = json.dumps({"payload": base64.b64encode(query).decode()})
            command = [BIN / "tariff", "rank", "--gateways", address, "--value", "100", "--fields", fields]
            words = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout.split()
            return set(words) & set(STAGES)

        wait_for(lambda: depth_of(b"vague") == {"thorough"})
        assert depth_of(b"a query that says just what it wants") == {"quick"}
