"""After the manual's stop and start with the chart, a rolling restart deletes every pod of a role at once.

Trigger: `helm upgrade --set stopped=true` and then `--set stopped=false`, as for a backup or an upgrade. The
Deployments keep `strategy: Recreate` until some later `helm upgrade`. `kubectl rollout restart` then deletes all
pods before it creates one.

The control omits the stop and the start. Requires `helm`, `kubectl`, `etcd` and the Kubernetes control plane on PATH.
DUNLIN_CHART overrides the chart's directory.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "operations"))

from control_plane import ControlPlane, start_control_plane
from secured_cluster import REPOSITORY, wait_until

CHART = os.environ.get("DUNLIN_CHART", str(REPOSITORY / "deploy/helm"))
VALUES = "image=dunlin:test,store=s3://bucket/prefix,secretName=dunlin,allowPlainHttp=true"
POD_COUNT = 6
MACHINE = {
    "apiVersion": "v1",
    "kind": "Node",
    "metadata": {"name": "machine", "labels": {"kubernetes.io/hostname": "machine"}},
    "status": {"capacity": {"cpu": "256", "memory": "1Ti", "ephemeral-storage": "1Ti", "pods": "110"}},
}


def list_active_pods(control_plane: ControlPlane, release: str) -> set[str]:
    """The names of the pods that are scheduled and have no deletion timestamp."""
    pods = control_plane.list_resources(f"pods --selector=app.kubernetes.io/instance={release}")
    return {
        pod["metadata"]["name"]
        for pod in pods
        if "nodeName" in pod["spec"] and "deletionTimestamp" not in pod["metadata"]
    }


def count_pods_after_restart(control_plane: ControlPlane, release: str, is_control: bool) -> int:
    """The number of original pods that are active 5 s into a restart in which no replacement is ready."""
    selector = f"--selector=app.kubernetes.io/instance={release}"
    upgrade = f"helm upgrade {release} {CHART} --reset-then-reuse-values --set"

    def wait_for_pod_count(count: int) -> None:
        wait_until(lambda: len(list_active_pods(control_plane, release)) == count, f"{count} pods are active")

    control_plane.check_output(f"helm install {release} {CHART} --set {VALUES}")
    wait_for_pod_count(POD_COUNT)
    if not is_control:
        control_plane.check_output(f"{upgrade} stopped=true")
        wait_for_pod_count(0)
        # A kubelet would do this once the containers have exited.
        control_plane.check_output(f"kubectl delete pods --force {selector} --field-selector=spec.nodeName!=")
        control_plane.check_output(f"{upgrade} stopped=false")
        wait_for_pod_count(POD_COUNT)
    original_pods = list_active_pods(control_plane, release)
    # A kubelet would report this once `/_ready` succeeds. The time is before `minReadySeconds`.
    condition = '{"type":"Ready","status":"True","lastTransitionTime":"2020-01-01T00:00:00Z"}'
    for name in original_pods:
        patch = '{"status":{"phase":"Running","conditions":[' + condition + "]}}"
        control_plane.check_output(f"kubectl patch pod {name} --subresource=status --patch='{patch}'")
    time.sleep(2)
    deployments = control_plane.list_resources(f"deployments {selector}")
    assert sum(deployment["status"].get("availableReplicas", 0) for deployment in deployments) == POD_COUNT
    print(release, "strategies:", [deployment["spec"]["strategy"]["type"] for deployment in deployments])
    control_plane.check_output(f"kubectl rollout restart deployments {selector}")
    time.sleep(5)
    return len(original_pods & list_active_pods(control_plane, release))


def run_test() -> int:
    with tempfile.TemporaryDirectory() as directory, start_control_plane(Path(directory)) as control_plane:
        control_plane.check_output("kubectl create --filename=-", MACHINE)
        control_count = count_pods_after_restart(control_plane, "control", True)
        assert control_count == POD_COUNT, f"the control kept {control_count} of {POD_COUNT} pods"
        actual_count = count_pods_after_restart(control_plane, "trigger", False)
    verdict = "PASS" if actual_count == POD_COUNT else "BUG"
    print(
        f"{verdict}: serving pods before any replacement is ready: expected {POD_COUNT}, actual {actual_count}, control {control_count}"
    )
    return int(actual_count != POD_COUNT)


if __name__ == "__main__":
    try:
        exit_status = run_test()
    except Exception:
        traceback.print_exc()
        print("HARNESS FAILURE")
        exit_status = 2
    sys.exit(exit_status)
