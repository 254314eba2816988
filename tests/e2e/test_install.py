"""Each way of installing Tariff runs the main job, outside the checkout."""

import contextlib
import json
import os
import re
import shlex
import shutil
import string
import subprocess

import pytest

from harness import BIN, ROOT, SMALL_FLEET, loopback_address, popen, wait_for

pytestmark = pytest.mark.install

ROLES = ("coordinator", "matcher", "gateway", "host")
SERVICE = ROOT / "examples/http-service/service.py"


def run(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def output_of(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout


@pytest.fixture(scope="module")
def package():
    return max(BIN.parent.glob("tariff_*.deb"), key=os.path.getmtime)


@pytest.fixture
def root(package, tmp_path):
    run("dpkg-deb", "--raw-extract", package, tmp_path / "root")
    return tmp_path / "root"


def test_the_package_enables_nothing_and_keeps_settings(root):
    assert not list(root.rglob("*.wants"))
    assert not re.search(r"systemctl (enable|start|restart)", (root / "DEBIAN/postinst").read_text())
    settings = {f"/{path.relative_to(root)}" for path in (root / "etc/tariff").iterdir()}
    assert settings == set((root / "DEBIAN/conffiles").read_text().split())
    assert "etcd" not in re.search("^Depends:.*", (root / "DEBIAN/control").read_text(), re.M)[0]


def test_the_package_confines_its_own_units_and_no_others(root):
    units = root / "lib/systemd/system"
    assert {path.name for path in units.glob("*.d")} == {f"{unit.name}.d" for unit in units.glob("*.service")}
    for role in (*ROLES, "router", "store", "server", "joined-host"):
        assert "DynamicUser=yes" in (units / f"tariff-{role}.service.d/common.conf").read_text()
    assert os.access(root / "usr/lib/tariff/renew-credentials", os.X_OK)


def start_unit(stack, root, machine, role, certs, variables, own=""):
    """Does what systemd does with a unit's command and credentials. `own` is the folder of a host's key."""
    unit = (root / f"lib/systemd/system/tariff-{role}.service").read_text()
    credentials = machine / f"{role}-credentials"
    credentials.mkdir()
    for name in re.findall(r"^LoadCredential=(.*):/etc/tariff/(?:certs/)?\1$", unit, re.M):
        shutil.copy(certs / (own if name.startswith("host.") else "") / name, credentials)
    credentials.chmod(0o500)
    command = string.Template(re.search("^ExecStart=(.*)", unit, re.M)[1]).substitute(variables)
    places = {"/usr/bin": root / "usr/bin", "/etc/tariff": machine, "%d": credentials, "%S": machine}
    for old, new in places.items():
        command = command.replace(old, str(new))
    process = stack.enter_context(popen(shlex.split(command.replace("%N", role)), cwd=machine))
    stack.callback(process.kill)


def test_the_deployment_guide_works_with_the_package(root, tmp_path):
    net = loopback_address().rpartition(".")[0]
    guide = (root / "usr/share/doc/tariff/deployment.md").read_text().replace("10.0.0.", f"{net}.")
    store_env, policy, node = re.findall(r"^```\w+\n(.*?)^```", guide, re.M | re.S)
    environment = os.environ | {"PATH": f"{root}/usr/bin:{os.environ['PATH']}"}

    def attempt(start, flags=""):
        """Runs the guide's command that starts so."""
        command = re.search(f"^    ({start}.*)", guide, re.M)[1]
        exports = re.search("^    (export .*)", guide, re.M)[1]
        result = subprocess.run(f"{exports}; {command} {flags}", shell=True, cwd=tmp_path, env=environment,
                                stdout=subprocess.PIPE, text=True)
        return result.returncode == 0 and result.stdout

    assert attempt("tariff certs")
    with contextlib.ExitStack() as stack:
        for number in (1, 2, 3):
            machine = tmp_path / f"machine-{number}"
            machine.mkdir()
            variables = dict(line.split("=") for line in store_env.split())
            variables |= {"LISTEN": f"{net}.{number}:7400", "FLAGS": "", "TARIFF_STORE_NEW": "--new"}
            start_unit(stack, root, machine, "store", tmp_path / "certs", variables)
            settings = node.replace("/etc/tariff", str(machine))
            settings = settings.replace(f'listen = "{net}.1', f'listen = "{net}.{number}')
            settings = settings.replace('name = "east-0"', f'name = "east-{number - 1}"')
            (machine / "node.toml").write_text(settings)
            (machine / "policy.toml").write_text(policy)
            for role in ROLES if number < 3 else ["coordinator"]:
                own = f"host/east/gen2/rank-{number}"
                start_unit(stack, root, machine, role, tmp_path / "certs", {}, own)

        wait_for(lambda: attempt("tariff store status"), "a quorum")
        assert "east" in wait_for(lambda: attempt("tariff status"), "the status")
        answer = json.loads(wait_for(lambda: attempt("tariff rank", "--json"), "an answer"))["answer"]
        assert len(answer["items"]) == 10
        assert answer["host"] in ("east/gen2/rank-1", "east/gen2/rank-2")


def test_the_first_page_for_an_http_service_works_with_the_package(root, tmp_path):
    ip = loopback_address()
    page = (root / "usr/share/doc/tariff/http-service.md").read_text().replace("127.0.0.1", ip)
    policy = re.search(r"^```toml\n(.*?)^```", page, re.M | re.S)[1]
    assert policy.count("\n") < 20
    (tmp_path / "policy.toml").write_text(policy)
    server, host = re.findall(r"^    (tariff.*) &$", page, re.M)
    curl = shlex.split(re.search(r"^\$ (curl .*)", page, re.M)[1])
    variables = {"PATH": f"{root}/usr/bin:{os.environ['PATH']}", "XDG_STATE_HOME": str(tmp_path)}
    with contextlib.ExitStack() as stack:
        for command in f"{SERVICE} {ip}:8000", f"{server} --listen {ip}", host:
            process = popen(shlex.split(command), cwd=tmp_path, env=os.environ | variables)
            stack.callback(stack.enter_context(process).kill)
        wait_for(lambda: re.search("X-Tariff-Depth: (wide|full)", output_of(*curl)))


def test_the_units_of_a_server_and_its_host_run_from_a_prepared_folder(root, tmp_path):
    ip = loopback_address()
    run(root / "usr/bin/tariff", "server", "--prepare", "--new", ROOT / "examples/http-service/policy.toml",
        "--listen", ip, "--data", tmp_path / "server")
    page = (root / "usr/share/doc/tariff/servers.md").read_text()
    settings = re.search(r"^```toml\n(.*?)^```", page, re.M | re.S)[1]
    (tmp_path / "node.toml").write_text(re.sub(r"(10|127)\.0\.0\.1", ip, settings))
    with contextlib.ExitStack() as stack:
        stack.callback(stack.enter_context(popen([SERVICE, f"{ip}:8000"])).kill)
        start_unit(stack, root, tmp_path, "server", tmp_path, {})
        wait_for((tmp_path / "server/host.secret").exists, "the secret")
        start_unit(stack, root, tmp_path, "joined-host", tmp_path / "server", {})
        wait_for(lambda: "best" in output_of("curl", f"{ip}:7480/?q=a"))


def test_an_install_from_a_git_url_outlives_its_clone(tmp_path):
    clone, prefix = tmp_path / "tariff", tmp_path / "prefix"
    run("git", "clone", ROOT.as_uri(), clone)
    # Nothing of an outer make's settings may reach this one.
    environment = {key: value for key, value in os.environ.items() if key not in ("MAKEFLAGS", "BUILD")}
    run("make", "-C", clone, "install", f"PREFIX={prefix}", env=environment | {"CCACHE_BASEDIR": str(clone)})
    shutil.rmtree(clone)

    assert list(prefix.rglob("TariffConfig.cmake"))
    scenario = SMALL_FLEET.replace("duration_s = 3600", "duration_s = 6\nwarmup_s = 2")
    (tmp_path / "small.toml").write_text(scenario)
    run(prefix / "bin/tariff", "lab", "run", "small.toml", "--out", "run", cwd=tmp_path)
    verdict = json.loads(run(prefix / "bin/tariff", "lab", "check", "small.toml", "run", cwd=tmp_path))
    assert verdict["requests"] > 2000
    assert verdict["share_of_optimum"] > 0.5
