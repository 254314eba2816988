"""The Helm chart, by the commands of docs/kubernetes.md."""

import json
import re
import shutil
import subprocess
import threading
from contextlib import closing

import pytest

from harness import ROOT, wait_for
from known_bug import known_bug, promise
from kubelet import TOOLS, Cluster
from name_servers import isolated
from test_pods import POLICY

pytestmark = pytest.mark.install
MANUAL = (ROOT / "docs/kubernetes.md").read_text()
STEPS = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)
AUTOSCALED = {"autoscaling": {"minReplicas": 4, "maxReplicas": 12, "laneCostPerHour": 1}}


def empty_cluster(own):
    (own.folder / "deploy").symlink_to(ROOT / "deploy")
    (own.folder / "policy.toml").write_text(POLICY.replace("local", "east"))
    own.certs.rename(own.folder / "unused")
    return closing(Cluster(own.folder))


def write_earlier_chart(own):
    """As in 0.4.0, coordinators claim nothing, and the store's claim names no members."""
    earlier = shutil.copytree(ROOT / "deploy/helm/tariff", own.folder / "earlier") / "templates"
    for file, old, new in (
        ("coordinator.yaml", 'include "tariff.howToClaim" .', "true"),
        ("store.yaml", '"claimNotes"', '"unused"'),
    ):
        (earlier / file).write_text((earlier / file).read_text().replace(old, new))


def write_values_without_pods(own, hosts):
    """For tests in which only the objects matter. No pod is admitted."""
    absent = {"pod": {"serviceAccountName": "absent"}}
    values = {"region": "east", "image": "tariff", "store": {"replicas": 0, "otherMembers": ["a:7400"]}}
    values |= {role: absent for role in ("coordinator", "matcher", "gateway")}
    (own.folder / "east.yaml").write_text(json.dumps(values | {"hosts": {"a": absent | hosts}}))


def count_hosts(cluster, release):
    return json.loads(cluster.sh(f"kubectl get deployment {release}-host-a -o json"))["spec"]["replicas"]


def count_coordinators(cluster):
    return json.loads(cluster.sh("kubectl get statefulset east-coordinator -o json"))["spec"]["replicas"]


def set_coordinators(cluster, values, rolls_out=True):
    """Returns what Helm says. No pod runs, so a StatefulSet that is made anew stands in for a rollout."""
    upgrade = "helm upgrade --install east deploy/helm/tariff -f east.yaml"
    said = cluster.sh(f"{upgrade} --set '{values}' 2>&1 || true")
    if rolls_out:
        cluster.sh("""kubectl delete statefulset east-coordinator
            helm get manifest east | kubectl apply --server-side --field-manager helm -f -
            kubectl wait statefulset east-coordinator --for 'jsonpath={.status.observedGeneration}=1'""")
    return said


@isolated
def test_a_region_installs_and_refuses_nothing_while_every_pod_is_replaced(own, _servers):
    secrets, install, upgrade, request = STEPS
    with empty_cluster(own) as cluster:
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


@isolated
def test_the_stores_members_change_only_by_the_manuals_steps(own, _servers):
    secrets, install, upgrade, _ = STEPS
    few = " --set coordinator.replicas=1,matcher.replicas=1,gateway.replicas=0,hosts.gen2.replicas=1"
    grow = upgrade.strip() + few + ",store.replicas=5"
    access = " --certs certs --coordinators east-coordinator.ranking.svc.cluster.local:7000"
    with empty_cluster(own) as cluster:
        def change(words):
            wait_for(lambda: cluster.sh(f"tariff {words}{access} >&2 && echo stored || true"), words, 60)

        cluster.sh(secrets + install.strip() + few)
        change("price set 0.00125")
        assert "delete statefulset east-store" in cluster.sh(grow + " --timeout 10s 2>&1 || true")
        cluster.sh(re.search(r"`(kubectl .* delete statefulset .*?)`", MANUAL)[1] + "\n" + grow)
        change("pin")
        assert "0.00125" in cluster.sh("tariff policy show" + access)
        assert "5/5" in cluster.sh("kubectl -n ranking get statefulset east-store")
        assert "Forbidden" in cluster.sh("helm -n ranking rollback east 1 2>&1 || true")
        assert "5/5" in cluster.sh("kubectl -n ranking get statefulset east-store")
        assert cluster.crashes == []


@isolated
def test_coordinators_that_were_installed_without_volumes_get_them_by_the_charts_advice(own, _servers):
    secrets, install, upgrade, request = STEPS
    few = " --set store.replicas=1,coordinator.replicas=2,matcher.replicas=1,gateway.replicas=1"
    write_earlier_chart(own)
    claims = "kubectl -n ranking get pods -o jsonpath={..claimName}"
    with empty_cluster(own) as cluster:
        cluster.sh(secrets + install.strip().replace("deploy/helm/tariff", "./earlier") + few)
        advice = re.search(r"`(kubectl .*?)`", cluster.sh(upgrade.strip() + few))[1]
        assert "coordinator" not in cluster.sh(claims)
        assert "kubectl" not in cluster.sh(f"{advice}\n{upgrade.strip()}{few}")
        assert cluster.sh(claims).count("data-east-coordinator") == 2
        wait_for(lambda: list(own.folder.glob("pods/east-coordinator-0/var/lib/tariff/*/*.version")), "saved")
        cluster.sh(request)
        assert cluster.crashes == []


@isolated
def test_no_upgrade_takes_hosts_from_an_autoscaled_class(own, _servers):
    with empty_cluster(own) as cluster:
        # Helm 3 patches on the client's side, and Helm 4 applies on the server's.
        for release, server_side in (("patched", "false"), ("applied", "true")):
            def hosts_after(hosts):
                write_values_without_pods(own, hosts)
                cluster.sh(f"helm upgrade --install {release} deploy/helm/tariff -f east.yaml "
                           f"--server-side={server_side}")
                return count_hosts(cluster, release)

            assert [hosts_after(it) for it in ({"replicas": 6}, AUTOSCALED, AUTOSCALED)] == [6, 6, 6]
            # As the autoscaler does it.
            cluster.sh(f"kubectl scale deployment {release}-host-a --replicas 9")
            assert [hosts_after(AUTOSCALED) for _ in range(2)] == [9, 9]


@isolated
def test_coordinators_of_other_regions_count_only_once_they_can_vote(own, _servers):
    write_values_without_pods(own, {"replicas": 1})
    others = "coordinator.otherRegions={west:7000,north:7000},coordinator.replicas="
    with empty_cluster(own) as cluster:
        set_coordinators(cluster, "coordinator.replicas=3")
        assert "no majority" in set_coordinators(cluster, others + "1", rolls_out=False)
        set_coordinators(cluster, others + "3", rolls_out=False)
        assert "no majority" in set_coordinators(cluster, others + "1")
        assert count_coordinators(cluster) == 3
        set_coordinators(cluster, others + "1", rolls_out=False)
        assert count_coordinators(cluster) == 1


@isolated
def test_beside_plain_etcd_coordinators_go_only_once_the_rest_can_restart_without_them(own, _servers):
    write_values_without_pods(own, {"replicas": 1})
    replicas = "store.prefix=/a/,coordinator.replicas="
    with empty_cluster(own) as cluster:
        set_coordinators(cluster, replicas + "5")
        set_coordinators(cluster, replicas + "4")
        assert count_coordinators(cluster) == 4
        for rolls_out in (False, True):
            assert "the same upgrade again" in set_coordinators(cluster, replicas + "3", rolls_out)
            assert count_coordinators(cluster) == 4
        assert "east-coordinator-3" not in cluster.sh("helm get manifest east")
        assert "again" not in set_coordinators(cluster, replicas + "3", rolls_out=False)
        assert count_coordinators(cluster) == 3


@known_bug("a rollback reads nothing from the cluster, so the chart cannot refuse it")
@isolated
def test_no_rollback_deletes_most_coordinators(own, _servers):
    write_values_without_pods(own, {"replicas": 1})
    with empty_cluster(own) as cluster:
        for replicas in (1, 3):
            set_coordinators(cluster, f"coordinator.replicas={replicas}", rolls_out=False)
        assert count_coordinators(cluster) == 3
        cluster.sh("helm rollback east 1 || true")
        promise(count_coordinators(cluster) > 1, "a majority of the voters")


@known_bug("a rollback applies the count that the chart read for that revision")
@isolated
def test_no_rollback_takes_hosts_from_an_autoscaled_class(own, _servers):
    with empty_cluster(own) as cluster:
        for hosts in ({"replicas": 6}, AUTOSCALED):
            write_values_without_pods(own, hosts)
            cluster.sh("helm upgrade --install east deploy/helm/tariff -f east.yaml --server-side=false")
        cluster.sh("""kubectl scale deployment east-host-a --replicas 9
            helm upgrade east deploy/helm/tariff -f east.yaml --server-side=false""")
        assert count_hosts(cluster, "east") == 9
        cluster.sh("helm rollback east 2")
        promise(count_hosts(cluster, "east") == 9, "the autoscaler's count")


@known_bug("Kubernetes takes no volume from a StatefulSet that exists")
@isolated
def test_a_rollback_to_coordinators_without_volumes_succeeds(own, _servers):
    write_earlier_chart(own)
    write_values_without_pods(own, {"replicas": 1})
    with empty_cluster(own) as cluster:
        cluster.sh("""helm install east ./earlier -f east.yaml
            kubectl delete statefulset east-coordinator
            helm upgrade east deploy/helm/tariff -f east.yaml""")
        said = cluster.sh("helm rollback east 1 2>&1 || true")
        promise("Forbidden" not in said, said)
        assert "success" in said


def test_large_numbers_reach_the_command_line_whole(tmp_path):
    (tmp_path / "values.yaml").write_text("{region: a, image: b, gateway: {args: [--seed, 12000000, 0.5]}}")
    command = [TOOLS / "helm", "template", ROOT / "deploy/helm/tariff", "-f", tmp_path / "values.yaml"]
    assert re.search(r'--seed\s+- "12000000"\s+- "0.5"', subprocess.check_output(command, text=True))


def test_a_third_site_runs_no_routers():
    values = "region=site,image=b,coordinator.replicas=1,matcher.replicas=0,gateway.replicas=0"
    command = [TOOLS / "helm", "template", ROOT / "deploy/helm/tariff", "--set", values]
    assert subprocess.check_output(command, text=True).count("replicas: 0") == 2


@pytest.mark.parametrize("values, cause", [
    ("matcher.replicas=0", "need a matcher"),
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
