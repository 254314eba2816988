"""The Helm chart, by the commands of docs/kubernetes.md."""

import re
import subprocess
import threading
from contextlib import closing

import pytest

from harness import ROOT
from kubelet import TOOLS, Cluster
from name_servers import isolated
from test_pods import POLICY

pytestmark = pytest.mark.install
MANUAL = (ROOT / "docs/kubernetes.md").read_text()


@isolated
def test_a_region_installs_and_refuses_nothing_while_every_pod_is_replaced(own, _servers):
    (own.folder / "deploy").symlink_to(ROOT / "deploy")
    (own.folder / "policy.toml").write_text(POLICY.replace("local", "east"))
    own.certs.rename(own.folder / "unused")
    secrets, install, upgrade, request = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)
    with closing(Cluster(own.folder)) as cluster:
        cluster.sh(secrets + "kubectl label namespace ranking pod-security.kubernetes.io/enforce=restricted")
        assert "east/gen2/east-host-gen2-" in cluster.sh(install + request)

        gateways = "east-gateway.ranking.svc.cluster.local:7200"
        own.start("proxy", "proxy", "--gateways", gateways, "--listen", f"{own.ip}:7400")
        own.await_log("proxy", "ready\n")
        answers, done = [], threading.Event()

        def call():
            while not done.is_set():
                answers.append(own.run("rank", "--features", "200,90,1"))

        caller = threading.Thread(target=call, daemon=True)
        caller.start()
        cluster.sh("kubectl -n ranking rollout restart deployment\n" + upgrade
                   + "kubectl -n ranking rollout status deployment,statefulset\n" + request)
        done.set()
        caller.join()
        assert [it.stdout + it.stderr for it in answers if it.returncode != 0] == []
        assert len({re.search(r"east-host-gen2-[\w-]+", it.stdout)[0] for it in answers}) > 2
        assert cluster.crashes == []

        (own.folder / "models.yaml").write_text(re.search(r"```yaml\n(.*?)```", MANUAL, re.DOTALL)[1])
        accepted = cluster.sh("helm template west deploy/helm/tariff -f east.yaml -f models.yaml "
                              "--set 'store.replicas=0,store.prefix=/a/,store.otherMembers={etcd:2379}' "
                              "| kubectl create --dry-run=server --validate=strict -f -")
        assert "horizontalpodautoscaler.autoscaling/west-host-gpu" in accepted
        assert "west-store" not in accepted


@pytest.mark.parametrize("values, cause", [
    ("region=", "region"),
    ("hosts.gen2.replica=2", "replica"),
    ("hosts.gen2.lanes=2", "needs replicas or autoscaling"),
    ("store.new=true", "first policy"),
    ("store.prefix=/a/", "store.replicas must be 0"),
    ("store.replicas=0", "store.otherMembers"),
])
def test_bad_values_are_named(values, cause):
    command = [TOOLS / "helm", "template", ROOT / "deploy/helm/tariff", "--set", f"region=a,image=b,{values}"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode != 0 and cause in result.stderr
