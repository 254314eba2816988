"""The public protos generate stubs with each language's plain command."""

import os
import shutil
import subprocess

import pytest

from harness import ROOT

PROTOS = sorted((ROOT / "proto/tariff/v1").glob("*.proto"))


@pytest.mark.parametrize("language, plugin, files", [
    ("go", "protoc-gen-go-grpc", ["ranking.pb.go", "ranking_grpc.pb.go", "ranker_grpc.pb.go"]),
    ("java", "grpc_java_plugin", ["RankRequest.java", "RankingGrpc.java", "RankerGrpc.java"]),
    ("python", "grpc_python_plugin", ["ranking_pb2.py", "ranking_pb2_grpc.py", "ranker_pb2_grpc.py"]),
])
def test_stubs_generate_without_extra_flags(tmp_path, language, plugin, files):
    if not shutil.which(plugin) and not os.environ.get("CI"):
        pytest.skip(f"needs {plugin}")
    outputs = [f"--{language}_out={tmp_path}", f"--grpc_out={tmp_path}"]
    plugin = f"--plugin=protoc-gen-grpc={shutil.which(plugin)}"
    subprocess.run(["protoc", f"-I{ROOT}/proto", *outputs, plugin, *PROTOS], check=True)
    assert {*files} <= {path.name for path in (tmp_path / "tariff/v1").iterdir()}
