# Surrounding lines were filtered by a pod that the line mentions

- **Found by** an independent model's test of the fix for [shared flattened fields](context-prefers-shared-flattened-field.md), which caused it.
- **Symptom.** With `kubernetes_pod_name` as the writer, the context had only the lines with the same `event.pod`. `event.container` beside `docker_container_id` did the same.
- **Cause.** In `list_origin_values` and the page's `selectOriginValues`, a flattened field or a `uid` did not replace a nested name, even if it is unique to the writer.
- **Failed attempt.** Letting it replace a nested name of its kind [mixed writers](context-mixes-writers-beside-collector-pod.md), and was reverted. `event.pod` and a writer's `labels.pod` have the same structure and values.
- **Fix.** It replaces only a pod or a container directly in an object that describes a line's subject, such as `event` or `alert`. An `agent` field never does.
- **Cost.** The rule depends on names. A pod mentioned in an unlisted object still narrows the context. If `kubernetes_pod_name` names a collector and `event.pod` the writer, the context mixes writers.
- **Test.** `tests/reproductions/web_context_filters_on_mentioned_pod.py`.
