"""Takes the version and the stubs of `tariff.v1` from the checkout around this folder."""

import re
import shutil
import subprocess
from pathlib import Path

from setuptools import setup
from setuptools.command.build_py import build_py

ROOT = Path(__file__).resolve().parents[1]


class BuildWithStubs(build_py):
    def run(self) -> None:
        if not shutil.which("protoc"):
            raise SystemExit("Building needs protoc 3.20 or later, which Debian has in protobuf-compiler.")
        super().run()
        protos = sorted((ROOT / "proto/tariff/v1").glob("*.proto"))
        outputs = [f"--{kind}_out={self.build_lib}" for kind in ("python", "pyi")]
        subprocess.run(["protoc", f"-I{ROOT / 'proto'}", *outputs, *protos], check=True)


version, = re.findall(r"project\(Tariff VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())
setup(version=version, cmdclass={"build_py": BuildWithStubs})
