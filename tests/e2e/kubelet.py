"""Kubernetes' real control plane, and a stand-in for the kubelet that runs pods as processes."""

import base64
import json
import os
import signal
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from harness import BIN, popen, wait_for

TOOLS = BIN.parent / "kubernetes/bin"
SERVER = "https://127.0.0.1:6443"


def status_of(url):
    try:
        return urllib.request.urlopen(url, timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


class Init:
    """A command that runs as process 1."""

    def __init__(self, command, log):
        with open(log, "a") as out:
            self.outer = popen(
                ["unshare", "--pid", "--mount-proc", "--kill-child", *command], stdout=out, stderr=out
            )

    def pid(self):
        return int(Path(f"/proc/{self.outer.pid}/task/{self.outer.pid}/children").read_text() or 0)

    def terminate(self):
        if self.outer.poll() is None and (pid := self.pid()):
            os.kill(pid, signal.SIGTERM)


class Cluster:
    """Only for a test's own namespaces. `crashes` names the pods that ended unasked, or with an error."""

    def __init__(self, folder):
        self.folder, self.crashes, self._pods, self._stopping, self._open = folder, [], {}, set(), True
        self._tls = ssl._create_unverified_context()
        # Not loopback addresses, which Tariff treats differently.
        subprocess.run("ip route add local 10.7.0.0/24 dev lo".split(), check=True)
        self._addresses = (f"10.7.0.{number}" for number in range(1, 255))
        (folder / "hosts").write_text("")
        subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
        os.environ.update(PATH=f"{BIN}:{TOOLS}:{os.environ['PATH']}", HOME=str(folder))
        self._start_control_plane()
        self._kubelet = threading.Thread(target=self._keep_pods, daemon=True)
        self._kubelet.start()

    def close(self):
        self._open = False
        self._kubelet.join()
        for process in [*(pod.outer for pod in self._pods.values()), *self._servers]:
            process.kill()
            process.wait()

    def sh(self, script):
        return subprocess.run(
            ["sh", "-ec", script], cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    def _start_control_plane(self):
        self.sh(f"""openssl genrsa -out accounts.key; echo secret,admin,1,system:masters > tokens
            kubectl config set-cluster test --server {SERVER} --insecure-skip-tls-verify
            kubectl config set-credentials test --token secret
            kubectl config set-context test --cluster test --user test; kubectl config use-context test""")
        self._servers = []
        clients, peers = "http://127.0.0.1:2379", "http://127.0.0.1:2380"
        self._serve(f"""etcd --listen-client-urls {clients} --advertise-client-urls {clients}
            --listen-peer-urls {peers} --initial-advertise-peer-urls {peers}
            --initial-cluster default={peers}""")
        self._serve(f"""kube-apiserver --etcd-servers {clients} --cert-dir api --token-auth-file tokens
            --service-account-key-file accounts.key --service-account-signing-key-file accounts.key
            --service-account-issuer test --service-cluster-ip-range 10.0.0.0/24
            --bind-address 127.0.0.1 --advertise-address 10.0.1.1""")
        wait_for(lambda: self._api("GET", "namespaces/default"), "the API server", 120)
        self._serve(
            "kube-controller-manager --kubeconfig .kube/config --leader-elect=false --secure-port 0 "
            "--controllers deployment,replicaset,statefulset,serviceaccount,disruption,garbagecollector"
        )

    def _serve(self, command):
        with open(self.folder / f"{command.split()[0]}.log", "w") as log:
            self._servers.append(popen(command.split(), cwd=self.folder, stdout=log, stderr=log))

    def _api(self, method, path, body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            f"{SERVER}/api/v1/{path}",
            body and json.dumps(body).encode(),
            {"Authorization": "Bearer secret", "Content-Type": kind},
            method=method,
        )
        try:
            return json.load(urllib.request.urlopen(request, context=self._tls))
        except OSError:
            return None

    def _keep_pods(self):
        while self._open:
            pods = self._api("GET", "pods")["items"]
            self._name(pods)
            for pod in pods:
                self._keep(pod, "namespaces/{namespace}/pods/{name}".format(**pod["metadata"]))
            time.sleep(0.3)

    def _name(self, pods):
        """Headless Services' names, as the cluster's name server would give them."""
        lines = []
        for service in self._api("GET", "services")["items"]:
            spec, name = service["spec"], "{name}.{namespace}.svc.cluster.local".format(**service["metadata"])
            for pod in pods if spec["clusterIP"] == "None" else []:
                ready = {"type": "Ready", "status": "True"}.items()
                shown = spec.get("publishNotReadyAddresses") or any(
                    ready <= each.items() for each in pod["status"].get("conditions", [])
                )
                if (
                    shown
                    and "podIP" in pod["status"]
                    and spec["selector"].items() <= pod["metadata"]["labels"].items()
                ):
                    lines.append(f"{pod['status']['podIP']} {name}\n")
                    if pod["spec"].get("subdomain") == service["metadata"]["name"]:
                        lines.append(f"{pod['status']['podIP']} {pod['spec']['hostname']}.{name}\n")
        with open("/etc/hosts", "r+") as hosts:
            hosts.write("".join(lines).ljust(4000, "\n"))

    def _keep(self, pod, path):
        uid, name, ip = pod["metadata"]["uid"], pod["metadata"]["name"], pod["status"].get("podIP")
        process, leaving = self._pods.get(uid), "deletionTimestamp" in pod["metadata"]
        if process and (code := process.outer.poll()) is not None:
            del self._pods[uid]
            if code != 0 or not leaving:
                self.crashes.append(name)
        elif leaving and not process:
            self._api("DELETE", path, {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}})
        elif leaving and uid not in self._stopping:
            self._stopping.add(uid)
            process.terminate()
        elif not ip:
            self._api("POST", f"{path}/binding", {"metadata": {"name": name}, "target": {"name": "test"}})
            self._api(
                "PATCH", f"{path}/status", {"status": {"podIP": next(self._addresses), "phase": "Running"}}
            )
        elif not process:
            self._pods[uid] = Init(self._command(pod), self.folder / f"{name}.log")
        else:
            container = pod["spec"]["containers"][0]
            ports = {port["name"]: port["containerPort"] for port in container["ports"]}
            pages = [
                container[probe]["httpGet"] for probe in ("startupProbe", "livenessProbe", "readinessProbe")
            ]
            ready = all(
                status_of(f"http://{ip}:{ports[page['port']]}{page['path']}") == 200 for page in pages
            )
            if str(ready) not in [
                each["status"] for each in pod["status"]["conditions"] if each["type"] == "Ready"
            ]:
                since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
                condition = {"type": "Ready", "status": str(ready), "lastTransitionTime": since}
                self._api("PATCH", f"{path}/status", {"status": {"conditions": [condition]}})

    def _command(self, pod):
        """Its volumes become folders, which the command names in place of their mounts."""
        container = pod["spec"]["containers"][0]
        text = "\0".join(container["command"] + container.get("args", []))
        for variable in container["env"]:
            part, field = variable["valueFrom"]["fieldRef"]["fieldPath"].split(".")
            text = text.replace(f"$({variable['name']})", pod[part][field])
        words = text.split("\0")
        volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
        root = self.folder / "pods" / pod["metadata"]["name"]
        for mount in container["volumeMounts"]:
            folder = root / mount["mountPath"][1:]
            folder.mkdir(parents=True, exist_ok=True)
            for file, content in self._files(
                f"namespaces/{pod['metadata']['namespace']}", volumes[mount["name"]]
            ):
                (folder / file).write_bytes(base64.b64decode(content))
        mounted = [f"={mount['mountPath']}" for mount in container["volumeMounts"]]
        return [
            word.replace("=/", f"={root}/") if any(it in word for it in mounted) else word for word in words
        ]

    def _files(self, namespace, volume):
        if "configMap" in volume:
            yield from self._api("GET", f"{namespace}/configmaps/{volume['configMap']['name']}")[
                "binaryData"
            ].items()
        for source in volume.get("projected", {}).get("sources", []):
            data = self._api("GET", f"{namespace}/secrets/{source['secret']['name']}")["data"]
            yield from ((item["path"], data[item["key"]]) for item in source["secret"]["items"])
