"""A rolling update soon after `stopped=false` deletes every ready pod before any replacement is ready.

Trigger: `stopped=true`, then `stopped=false` with the same image, as for a backup, and a new image while the pods have
been ready for less than `minReadySeconds`. The control omits the stop and the start.

Requires `helm`, `kubectl`, `etcd` and the Kubernetes control plane on PATH. DUNLIN_CHART overrides the chart's directory.
"""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "operations"))

from control_plane import start_control_plane
from secured_cluster import REPOSITORY, wait_until

from script_support import run_script

CHART = os.environ.get("DUNLIN_CHART", str(REPOSITORY / "deploy/helm"))
VALUES = "image=dunlin:test,store=s3://bucket/prefix,secretName=dunlin,allowPlainHttp=true"
UPGRADE_COMMAND = f"helm upgrade dunlin {CHART} --reset-then-reuse-values --set"
POD_COUNT = 6
MACHINE = {
    "apiVersion": "v1",
    "kind": "Node",
    "metadata": {"name": "machine"},
    "status": {"capacity": {"cpu": "256", "memory": "1Ti", "ephemeral-storage": "1Ti", "pods": "110"}},
}


def check_behaviour(is_control: bool) -> tuple[int, int]:
    """Returns the expected and the actual number of ready pods 5 s into the update."""
    with tempfile.TemporaryDirectory() as directory, start_control_plane(Path(directory)) as control_plane:

        def list_active_pods() -> set[str]:
            return {
                pod["metadata"]["name"]
                for pod in control_plane.list_resources("pods")
                if "nodeName" in pod["spec"] and "deletionTimestamp" not in pod["metadata"]
            }

        def wait_for_pod_count(count: int) -> None:
            wait_until(lambda: len(list_active_pods()) == count, f"{count} pods are active")

        control_plane.check_output("kubectl create --filename=-", MACHINE)
        control_plane.check_output(f"helm install dunlin {CHART} --set {VALUES}")
        wait_for_pod_count(POD_COUNT)
        if not is_control:
            control_plane.check_output(f"{UPGRADE_COMMAND} stopped=true")
            wait_for_pod_count(0)
            # A kubelet would do this once the containers have exited.
            control_plane.check_output("kubectl delete pods --force --field-selector=spec.nodeName!=")
            time.sleep(3)
            control_plane.check_output(f"{UPGRADE_COMMAND} stopped=false")
            wait_for_pod_count(POD_COUNT)
        ready_pods = list_active_pods()
        ready_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        condition = {"type": "Ready", "status": "True", "lastTransitionTime": ready_time}
        patch = json.dumps({"status": {"phase": "Running", "conditions": [condition]}})
        # A kubelet would report this once `/_ready` succeeds.
        control_plane.check_output(
            f"kubectl patch pods {' '.join(ready_pods)} --subresource=status --patch='{patch}'"
        )
        control_plane.check_output(f"{UPGRADE_COMMAND} image=dunlin:next")
        time.sleep(5)
        return POD_COUNT, len(ready_pods & list_active_pods())


run_script(check_behaviour)
