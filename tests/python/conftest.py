"""These tests import the package from a wheel. They run apart from tests/e2e, which has its own `tariff`."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def pytest_configure(config):
    folder = Path(tempfile.mkdtemp(prefix="tariff-wheel-"))
    config.add_cleanup(lambda: shutil.rmtree(folder))
    # A copy, so that no earlier build's files can get into the wheel.
    shutil.copytree(ROOT / "python", folder / "python", ignore=shutil.ignore_patterns("build", "*.egg-info"))
    for name in ("proto", "CMakeLists.txt"):
        (folder / name).symlink_to(ROOT / name)
    install = "-m pip install --quiet --no-index --no-deps --no-build-isolation --root-user-action=ignore"
    subprocess.run([sys.executable, *install.split(), "--target", "site", "./python"], cwd=folder, check=True)
    os.environ["PYTHONPATH"] = str(folder / "site")
    sys.path[:0] = [str(folder / "site"), str(ROOT / "tests/e2e")]
