"""Installs and upgrades the chart on a real control plane. It is skipped unless `kube-apiserver` is on PATH."""

import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import pytest
from control_plane import ControlPlane, start_control_plane
from secured_cluster import wait_until
from test_helm_chart import CHART, REQUIRED_VALUES

ZONE_LABEL = "topology.kubernetes.io/zone"
# It stands in for KEDA's, and accepts any content. No operator reads it.
SCALED_OBJECT_DEFINITION = {
    "apiVersion": "apiextensions.k8s.io/v1",
    "kind": "CustomResourceDefinition",
    "metadata": {"name": "scaledobjects.keda.sh"},
    "spec": {
        "group": "keda.sh",
        "scope": "Namespaced",
        "names": {"kind": "ScaledObject", "plural": "scaledobjects"},
        "versions": [
            {
                "name": "v1alpha1",
                "served": True,
                "storage": True,
                "schema": {
                    "openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}
                },
            }
        ],
    },
}

pytestmark = pytest.mark.skipif(not shutil.which("kube-apiserver"), reason="Kubernetes is not installed")


@pytest.fixture(scope="module")
def control_plane(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ControlPlane]:
    """Its machines are tainted. Zone `a` has five, and zone `b` one."""
    with start_control_plane(tmp_path_factory.mktemp("kubernetes")) as control_plane:
        machines = [
            {
                "apiVersion": "v1",
                "kind": "Node",
                "metadata": {"name": name, "labels": {ZONE_LABEL: name[0], "kubernetes.io/hostname": name}},
                "spec": {"taints": [{"key": "logs", "effect": "NoSchedule"}]},
                "status": {
                    "capacity": {"cpu": "256", "memory": "1Ti", "ephemeral-storage": "1Ti", "pods": "110"}
                },
            }
            for name in ["a1", "a2", "a3", "a4", "a5", "b1"]
        ]
        resources = {"apiVersion": "v1", "kind": "List", "items": [SCALED_OBJECT_DEFINITION, *machines]}
        control_plane.check_output("kubectl create --filename=-", resources)
        yield control_plane


@dataclass
class Release:
    control_plane: ControlPlane
    name: str

    def install_chart(self, options: str) -> None:
        self.control_plane.check_output(
            f"helm install {self.name} {CHART} --set {REQUIRED_VALUES},allowPlainHttp=true {options}"
        )

    def format_upgrade_command(self, values: str) -> str:
        return f"helm upgrade {self.name} {CHART} --reset-then-reuse-values --set {values}"

    def list_resources(self, kind: str) -> Any:
        return self.control_plane.list_resources(f"{kind} --selector=app.kubernetes.io/instance={self.name}")

    def upgrade_values(self, values: str) -> list[int]:
        """Returns the numbers of coordinators, indexers and searchers."""
        self.control_plane.check_output(self.format_upgrade_command(values))
        return [deployment["spec"]["replicas"] for deployment in self.list_resources("deployments")]

    def scale_searchers(self, count: int) -> None:
        self.control_plane.check_output(f"kubectl scale deployment/{self.name}-searcher --replicas={count}")

    def wait_for_scheduled_pods(self, expected_count: int) -> list[Any]:
        def list_pods() -> list[Any]:
            pods = self.list_resources("pods")
            return [
                pod
                for pod in pods
                if "nodeName" in pod["spec"] and "deletionTimestamp" not in pod["metadata"]
            ]

        wait_until(lambda: len(list_pods()) == expected_count, f"{expected_count} pods are scheduled")
        return list_pods()


@pytest.mark.parametrize("is_server_side", ["true", "false"])
def test_upgrades_keep_the_live_replica_counts(control_plane: ControlPlane, is_server_side: str) -> None:
    release = Release(control_plane, f"counts-{is_server_side}")
    release.install_chart(f"--server-side={is_server_side} --set roles.indexer.replicas=3")
    assert release.upgrade_values("roles.searcher.replicas=4") == [2, 3, 4]
    assert release.upgrade_values("autoscaling.prometheusUrl=http://prometheus") == [2, 3, 4]
    assert len(release.list_resources("scaledobjects")) == 2
    release.scale_searchers(5)
    assert release.upgrade_values("image=dunlin:second") == [2, 3, 5]
    assert release.upgrade_values("autoscaling.prometheusUrl=") == [2, 3, 5]
    release.scale_searchers(6)
    assert release.upgrade_values("image=dunlin:third") == [2, 3, 6]
    if is_server_side == "true":
        result = control_plane.run_tool(
            release.format_upgrade_command("image=dunlin:refused,roles.searcher.replicas=7")
        )
        assert "first run: kubectl scale" in result.stderr
        assert "dunlin:refused" not in str(release.list_resources("deployments"))
        release.scale_searchers(7)
    assert release.upgrade_values("roles.searcher.replicas=7") == [2, 3, 7]


@pytest.mark.xfail(strict=True, reason="`helm rollback` does no `lookup`: see journal/helm-replicas.md")
def test_rollback_keeps_the_live_replica_counts(control_plane: ControlPlane) -> None:
    release = Release(control_plane, "rollback")
    release.install_chart("--server-side=false --set roles.searcher.replicas=2")
    release.scale_searchers(3)
    release.upgrade_values("image=dunlin:second")
    control_plane.check_output(f"helm rollback {release.name}")
    counts = [deployment["spec"]["replicas"] for deployment in release.list_resources("deployments")]
    # Its pods would take capacity from the other tests.
    control_plane.check_output(f"helm uninstall {release.name}")
    assert counts[2] == 3


def test_pods_spread_over_zones_and_stop_and_restart_together(control_plane: ControlPlane) -> None:
    release = Release(control_plane, "zones")
    roles = ["coordinator", "indexer", "searcher"]
    tolerations = ",".join(f"roles.{role}.tolerations[0].key=logs" for role in roles)
    release.install_chart(f"--set {tolerations},podLabels.team=logs,imagePullSecrets[0].name=registry")
    role_zones = set()
    for pod in release.wait_for_scheduled_pods(6):
        labels, variables = pod["metadata"]["labels"], pod["spec"]["containers"][0]["env"]
        assert (labels["team"], pod["spec"]["imagePullSecrets"]) == ("logs", [{"name": "registry"}])
        source = next(variable["valueFrom"] for variable in variables if variable["name"] == "DUNLIN_ZONE")
        zone = labels[source["fieldRef"]["fieldPath"].split("'")[1]]
        assert zone == pod["spec"]["nodeName"][0]
        role_zones.add((labels["app.kubernetes.io/component"], zone))
    assert len(role_zones) == 6

    release.scale_searchers(8)
    release.wait_for_scheduled_pods(12)
    assert release.upgrade_values("stopped=true") == [2, 2, 8]
    release.wait_for_scheduled_pods(0)
    # A kubelet would do this once the containers have exited.
    control_plane.check_output("kubectl delete pods --force --field-selector=spec.nodeName!=")
    # A pod that exists now would keep a new one from starting under a ResourceQuota.
    wait_until(
        lambda: str(release.list_resources("replicasets")).count("FailedCreate") == 3, "no pod is created"
    )
    assert not release.list_resources("pods")
    assert release.upgrade_values("stopped=false,image=dunlin:next") == [2, 2, 8]
    assert {pod["spec"]["containers"][0]["image"] for pod in release.wait_for_scheduled_pods(12)} == {
        "dunlin:next"
    }
