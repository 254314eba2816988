"""What `systemctl reload` runs, on a process that has mounts of its own, as a unit's has."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import ROOT, popen, wait_for


@pytest.fixture
def unit():
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    with popen(["unshare", "--map-root-user", "--mount", "sleep", "600"]) as process:
        wait_for(lambda: Path(f"/proc/{process.pid}/comm").read_text() == "sleep\n", "the unit")
        yield process.pid
        process.kill()


def reload(pid, credentials, source):
    command = re.search(r"^ExecReload=\+(.*)", (ROOT / "deploy/systemd/common.conf").read_text(), re.M)[1]
    places = {"/usr/lib/tariff": ROOT / "deploy/systemd", "$MAINPID": pid, "%d": credentials,
              "/etc/tariff/certs": source}
    for old, new in places.items():
        command = command.replace(old, str(new))
    as_root = ["nsenter", "--target", str(pid), "--user", "--preserve-credentials"]
    return subprocess.run([*as_root, *command.split()], timeout=60).returncode


def test_a_reload_renews_the_units_own_credentials_all_or_none(unit, tmp_path):
    credentials, source = tmp_path / "credentials", tmp_path / "certs"
    for folder in (credentials, source):
        folder.mkdir()
    for name in ("ca.crt", "host.key"):
        (credentials / name).write_text("first")

    def seen():
        return {path.name: path.read_text() for path in Path(f"/proc/{unit}/root{credentials}").iterdir()}

    for text in ("second", "third"):
        for name in ("ca.crt", "host.key", "router.key"):
            (source / name).write_text(text)
        assert reload(unit, credentials, source) == 0
        assert seen() == {"ca.crt": text, "host.key": text}
    key = Path(f"/proc/{unit}/root{credentials}/host.key")
    assert key.stat().st_mode & 0o777 == 0o400
    with pytest.raises(OSError):
        key.chmod(0o600)
    assert (credentials / "host.key").read_text() == "first"

    (source / "ca.crt").write_text("fourth")
    (source / "host.key").unlink()
    assert reload(unit, credentials, source) != 0
    assert seen() == {"ca.crt": "third", "host.key": "third"}
