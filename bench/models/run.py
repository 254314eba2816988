"""What a host adds to ONNX Runtime's processor time, for requests of 400 candidates with 17 features.

    PATH=$PWD/build/bin:$PATH /usr/bin/python3 bench/models/run.py /tmp/bench

`lanes` is the time that the host's lanes spent in calls: ONNX Runtime's, and that of filling its tensors.
`rest` is all the host's other processor time, in the kernel too. Both are microseconds a request.
"""

import argparse
import importlib
import itertools
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType

import grpc
import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

ROOT = Path(__file__).resolve().parents[2]
FEATURES = 17
POLICY = """format = 1
deadline_ms = 180
classes.standard = {{ lanes = {lanes} }}
regions.local.hosts.standard = 1
scorers.net = {{ item_cost_us = 0.5 }}
depths.all = {{ stages = [{{ net = {candidates} }}] }}
"""


def network(widths: list[int]) -> onnx.ModelProto:
    random, nodes, weights, value = np.random.default_rng(1), [], [], "x"
    for index, shape in enumerate(itertools.pairwise([FEATURES, *widths, 1])):
        weights.append(numpy_helper.from_array(random.normal(size=shape).astype(np.float32), f"w{index}"))
        nodes.append(helper.make_node("MatMul", [value, f"w{index}"], [value := f"sum{index}"]))
        if index < len(widths):
            nodes.append(helper.make_node("Relu", [value], [value := f"layer{index}"]))
    inputs = [helper.make_tensor_value_info("x", TensorProto.FLOAT, ["items", FEATURES])]
    outputs = [helper.make_tensor_value_info(value, TensorProto.FLOAT, ["items", 1])]
    graph = helper.make_graph(nodes, "net", inputs, outputs, weights)
    return helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])


def spent_us(ip: str, host: int) -> np.ndarray:
    """In the lanes' calls, and in all."""
    page = urllib.request.urlopen(f"http://{ip}:7440/metrics")
    lanes = sum(float(line.split()[-1]) for line in page if line.startswith(b"tariff_host_spend_"))
    # The kernel's number for the clock of another process's processor time.
    return np.array([lanes, time.clock_gettime(~host << 3 | 2)]) * 1e6


def measure(api: ModuleType, options: argparse.Namespace, host: int, rate: float, seconds: float) -> str:
    random = np.random.default_rng(2)
    messages, sent = [], []
    for count in random.integers(options.fewest or options.candidates, options.candidates + 1, 200):
        request = api.RankRequest(value=1)
        request.candidates.ids.extend(random.integers(1 << 40, size=count).tolist())
        request.candidates.features["x"].floats.extend(random.normal(size=count * FEATURES))
        messages.append(request.SerializeToString())

    def requests() -> Iterator[bytes]:
        began = time.monotonic()
        for tag, due in enumerate(np.cumsum(random.exponential(1 / rate, round(rate * seconds)))):
            time.sleep(max(0, began + due - time.monotonic()))
            sent.append(time.monotonic())
            yield messages[tag % len(messages)] + api.RankRequest(tag=tag).SerializeToString()

    with grpc.insecure_channel(f"{options.ip}:7400") as channel:
        rank = channel.stream_stream("/tariff.v1.Ranking/RankStream", None, api.RankResponse.FromString)
        before = spent_us(options.ip, host)
        took = [time.monotonic() - sent[it.tag] for it in rank(requests()) if it.HasField("answer")]
        lanes, whole = (spent_us(options.ip, host) - before) / max(len(took), 1)
    median, late = np.percentile(took or [np.nan], [50, 99]) * 1e3
    return (f"{rate:6.0f} {len(took) / len(sent):8.1%} {lanes:7.0f} {whole - lanes:7.0f}"
            f" {whole / lanes - 1:6.0%} {median:6.1f} {late:6.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder for the model and the logs")
    parser.add_argument("--widths", type=int, nargs="*", default=[256, 128], help="of the hidden layers")
    parser.add_argument("--candidates", type=int, default=400)
    parser.add_argument("--fewest", type=int, help="candidates, for lists of random lengths")
    parser.add_argument("--rates", type=float, nargs="+", default=[30, 3000], help="requests a second")
    parser.add_argument("--seconds", type=float, default=10, help="at each rate")
    parser.add_argument("--lanes", type=int, default=2)
    parser.add_argument("--ip", default="127.0.0.1", help="a loopback address for the fleet")
    options = parser.parse_args()
    folder, ip = options.folder, options.ip
    folder.mkdir()
    subprocess.check_call(["protoc", f"-I{ROOT}/proto", f"--python_out={folder}", "tariff/v1/ranking.proto"])
    sys.path.append(str(folder))
    api = importlib.import_module("tariff.v1.ranking_pb2")
    onnx.save(network(options.widths), str(folder / "net.onnx"))
    (folder / "models.toml").write_text('scorers.net = { file = "net.onnx", listwise = false }\n')
    (folder / "policy.toml").write_text(POLICY.format(**vars(options)))

    command = [ROOT / "examples/fleet.sh", folder / "policy.toml", folder / "fleet", ip]
    command += ["--models", folder, "--lanes", str(options.lanes), "--http", f"{ip}:7440"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as fleet:
        try:
            first = ["--gateways", f"{ip}:7400", "--timeout", "60", "--fields", '{"candidates": {}}']
            subprocess.run(["tariff", "rank", *first], check=True, stdout=subprocess.DEVNULL)
            host = int(subprocess.check_output(["pgrep", "--parent", str(fleet.pid), "tariff-host"]))
            print("  rate answered   lanes    rest  added p50 ms p99 ms")
            for rate in options.rates:
                measure(api, options, host, rate, 2)
                print(measure(api, options, host, rate, options.seconds), flush=True)
        finally:
            fleet.terminate()


if __name__ == "__main__":
    main()
