# Replica counts in the Helm chart

On a real control plane, enabling autoscaling took 60 indexers and 200 searchers to one each, since the chart removed `replicas`. After `kubectl scale`,
Helm 4 failed on a conflict for that field, having already upgraded the other roles.

| Option | Result |
|---|---|
| Omit `replicas` once another manager owns it | Rejected without a run: a client-side upgrade, as in Helm 3, resets a removed field. |
| Require `--force-conflicts` | Rejected: every upgrade would shrink a scaled tier. |
| Render the live count with `lookup`, unless the value has changed | Chosen. Applying an equal value is no conflict. An annotation holds the previous value. |

A changed value still conflicts with `kubectl scale` on the server, and a template cannot see `--force-conflicts`. So it fails before any change, and names the `kubectl scale` to run.
An autoscaler that acts between the `lookup` and the apply still causes a conflict, which repeating the upgrade ends. `helm template` and `helm rollback` do no `lookup`.

## Stopping every node

KEDA undoes 0 replicas. Its pause annotation would need a second mechanism for clusters without it, and both forget the count. `stopped=true` instead gives the pods a scheduling gate
and the Deployments the `Recreate` strategy. The upgrade that removes the gate sets `maxSurge: 100%`, since the usual 25% would start a quarter of the pods every 30 s.
Keeping `Recreate` for it [was a bug](bugs/rollout-restart-stops-tier.md).
The stopped template also names a priority class that does not exist, so no pod is created. The Deployments report `FailedCreate` meanwhile.

## Zones

The downward API reads the label that the `PodTopologyLabels` admission plugin copies from the machine. An init container that reads the Node was rejected,
since it needs a cluster role and a Kubernetes client in the image.
