"""Lints and renders the chart, and runs its containers' commands here. It is skipped unless `helm` is on PATH."""

import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
import yaml
from secured_cluster import DUNLIN_BINARY, REPOSITORY, Client, Cluster, Node, wait_until

CHART = REPOSITORY / "deploy/helm"
REQUIRED_VALUES = "image=dunlin:test,store=s3://bucket/prefix,secretName=dunlin"
ALL_OPTIONS = "tlsSecretName=tls,podMonitor=true,autoscaling.prometheusUrl=http://prometheus,env.DUNLIN_SHARDS_PER_INDEXER=16"

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="Helm is not installed")


def run_helm(command: str, values: str) -> subprocess.CompletedProcess[str]:
    arguments = ["helm", *command.split(), str(CHART), "--set", f"{REQUIRED_VALUES},{values}"]
    return subprocess.run(arguments, check=False, capture_output=True, text=True)


def render_resources(values: str) -> list[Any]:
    result = run_helm("template dunlin", values)
    assert result.returncode == 0, result
    return list(filter(None, yaml.safe_load_all(result.stdout)))


def test_chart_needs_a_certificate_or_an_explicit_choice() -> None:
    assert "set tlsSecretName" in run_helm("template dunlin", "podMonitor=false").stderr
    assert run_helm("template dunlin", "allowPlainHttp=true").stdout.count("--allow-plain-http") == 3
    assert "--allow-plain-http" not in run_helm("template dunlin", ALL_OPTIONS).stdout


@pytest.mark.parametrize(
    ("values", "expected_message"),
    [
        ("roles.indexer.replicas=17", "exceeds roles.indexer.maxReplicas"),
        ("roles.indexer.replica=3", "'replica'"),
        ("roles.indexers.replicas=3", "'indexers'"),
        ("autoscaling.enabled=true", "'enabled'"),
        ("tlsSecret=tls", "'tlsSecret'"),
    ],
)
def test_chart_refuses_unknown_and_inconsistent_values(values: str, expected_message: str) -> None:
    result = run_helm("template dunlin", f"{ALL_OPTIONS},{values}")
    assert result.returncode == 1 and expected_message in result.stderr, result.stderr


@pytest.mark.parametrize("values", ["allowPlainHttp=true", ALL_OPTIONS])
def test_chart_passes_lint_and_the_kubernetes_schemas(values: str, tmp_path: Path) -> None:
    assert run_helm("lint --strict", values).returncode == 0
    # The validator has no schemas of custom resources.
    resources = [
        item for item in render_resources(values) if item["kind"] not in ("ScaledObject", "PodMonitor")
    ]
    (tmp_path / "resources.yaml").write_text(yaml.safe_dump_all(resources))
    subprocess.run(["kubernetes-validate", "--strict", tmp_path / "resources.yaml"], check=True)


def start_container(cluster: Cluster, container: Any) -> Node:
    """Runs the container's arguments, with this machine's addresses and paths in place of the pod's."""

    def create_command(address: str, directory: Path) -> list[str]:
        command = " ".join(container["args"])
        for pod_value, local_value in [
            ("0.0.0.0:9200", address),
            ("$(POD_IP)", cluster.host),
            ("s3://bucket/prefix", cluster.store_url),
            ("=/data", f"={directory}"),
            ("/tls/tls.crt", "certificate.pem"),
            ("/tls/tls.key", "key.pem"),
        ]:
            command = command.replace(pod_value, local_value)
        return [str(DUNLIN_BINARY), *command.split()]

    return cluster.spawn_process("container", create_command)


def test_rendered_containers_form_a_cluster_and_pass_their_probes(tmp_path: Path) -> None:
    resources = render_resources(ALL_OPTIONS)
    pods = [item["spec"]["template"]["spec"] for item in resources if item["kind"] == "Deployment"]
    # Only the rendered arguments turn on HTTPS.
    with Cluster(tmp_path, is_secured=False) as cluster:
        cluster.start_blob_service()
        cluster.variables["DUNLIN_CLUSTER_SECRET"] = cluster.secret
        # As in a pod without a zone label.
        cluster.variables["DUNLIN_ZONE"] = ""
        nodes = [start_container(cluster, pod["containers"][0]) for pod in pods]
        for node, pod in zip(nodes, pods, strict=True):
            for probe in ["readinessProbe", "livenessProbe"]:
                request_line = f"GET {pod['containers'][0][probe]['httpGet']['path']}"
                Client(node.address).wait_for_success(request_line)
        client = Client(nodes[-1].address, f"Bearer {cluster.secret}", cluster.context)
        client.fetch_json("POST /logs/_doc?refresh", {"message": "rendered"})
        assert client.fetch_json("GET /logs/_count")["count"] == 1

        triggers = [item["spec"]["triggers"][0] for item in resources if item["kind"] == "ScaledObject"]
        metric_names = re.findall(
            r"dunlin_\w+", " ".join(trigger["metadata"]["query"] for trigger in triggers)
        )
        assert len(metric_names) == 2
        wait_until(
            lambda: all(map(nodes[0].read_metric, metric_names)), "the leader exports the desired sizes"
        )
