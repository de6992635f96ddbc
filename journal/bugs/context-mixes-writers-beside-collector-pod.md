# Surrounding lines mixed writers beside a collector's pod

- **Found by** an independent model's test of the fix for [a mentioned pod](context-filters-on-mentioned-pod.md), which caused it.
- **Symptom.** With the collector in `agent_pod_name` or `kubernetes_pod_name` and the writer in `meta.pod` or `labels.pod`, the context had other writers' lines.
- **Cause.** A flattened name or a `uid` replaced a nested name of its kind, in the command and in the web page.
- **Fix.** That fix is reverted.
- **Rejected.** Exempting `agent` fields, which leaves `kubernetes_pod_name` beside `labels.pod` wrong.
- **Cost.** A mentioned pod narrows the context again, unless it is in an object such as `event`.
- **Test.** `tests/reproductions/context_mixes_writers_beside_collector_pod.py`.
