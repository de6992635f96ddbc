"""A Kubernetes control plane on loopback. It has no kubelet, so pods are scheduled and never run."""

import json
import os
import secrets
import shlex
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from secured_cluster import Cluster, wait_until


@dataclass
class ControlPlane:
    directory: Path

    def run_tool(self, command: str, resource: object = None) -> subprocess.CompletedProcess[str]:
        """Runs `helm` or `kubectl` with only this control plane's configuration. `resource` is its input."""
        variables = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "KUBECONFIG": str(self.directory / "kubeconfig"),
        }
        return subprocess.run(
            shlex.split(command),
            input=json.dumps(resource),
            env=variables,
            check=False,
            capture_output=True,
            text=True,
        )

    def check_output(self, command: str, resource: object = None) -> str:
        result = self.run_tool(command, resource)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def list_resources(self, selection: str) -> Any:
        return json.loads(self.check_output(f"kubectl get {selection} --output=json"))["items"]


@contextmanager
def start_control_plane(directory: Path) -> Iterator[ControlPlane]:
    # It provides a loopback address and a certificate, and ends the processes.
    with Cluster(directory, is_secured=False) as processes:
        host, token = processes.host, secrets.token_hex()

        def start_process(command: str) -> None:
            processes.spawn_process(command.split()[0], lambda _address, _directory: command.split())

        (directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        server = {"server": f"https://{host}:6443", "certificate-authority": "certificate.pem"}
        configuration = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": server}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        (directory / "kubeconfig").write_text(json.dumps(configuration))
        etcd_url, peer_url = f"http://{host}:2379", f"http://{host}:2380"
        start_process(
            f"etcd --listen-client-urls={etcd_url} --advertise-client-urls={etcd_url} --listen-peer-urls={peer_url}"
            f" --initial-advertise-peer-urls={peer_url} --initial-cluster=default={peer_url}"
        )
        start_process(
            f"kube-apiserver --etcd-servers={etcd_url} --bind-address={host} --advertise-address={host}"
            " --endpoint-reconciler-type=none --service-cluster-ip-range=10.0.0.0/24 --token-auth-file=tokens.csv"
            " --tls-cert-file=certificate.pem --tls-private-key-file=key.pem --service-account-issuer=test"
            " --service-account-key-file=key.pem --service-account-signing-key-file=key.pem"
            " --disable-admission-plugins=ServiceAccount,TaintNodesByCondition"
            " --feature-gates=PodTopologyLabelsAdmission=true"
        )
        control_plane = ControlPlane(directory)
        wait_until(
            lambda: control_plane.run_tool("kubectl get --raw /readyz").returncode == 0,
            "the API server is ready",
        )
        options = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
        start_process(f"kube-controller-manager {options} --controllers=deployment,replicaset")
        start_process(f"kube-scheduler {options}")
        yield control_plane
