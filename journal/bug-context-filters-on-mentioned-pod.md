# Surrounding lines were filtered by a pod that the line mentions

- **Found by** an independent model's test of the fix for [shared flattened fields](bug-context-prefers-shared-flattened-field.md), which caused it.
- **Symptom.** With `kubernetes_pod_name` as the writer, the context had only the lines with the same `event.pod`. `event.container` beside `docker_container_id` did the same.
- **Cause.** In `list_origin_values` and the page's `selectOriginValues`, a flattened field or a `uid` no longer replaced a nested name, even if it is unique to the writer.
- **Fix.** On a line with a pod or a container id, a pod's or container's name or id in any spelling replaces a nested name of its kind. `container.uid` does not.
- **Cost.** If a collector puts its own pod in `kubernetes_pod_name` and the writer's only in `labels.pod`, the context mixes writers, as it does with `kubernetes.pod_name`.
- **Test.** `web_context_filters_on_mentioned_pod.py`, `origin_values_identify_only_the_writer`.
