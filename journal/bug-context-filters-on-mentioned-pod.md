# Surrounding lines are filtered by a pod that the line mentions (open)

- **Found by** an independent model's test of the fix for [shared flattened fields](bug-context-prefers-shared-flattened-field.md), which caused it.
- **Symptom.** With `kubernetes_pod_name` as the writer, the context has only the lines with the same `event.pod`. `event.container` beside `docker_container_id` does the same.
- **Cause.** In `list_origin_values` and the page's `selectOriginValues`, a flattened field or a `uid` does not replace a nested name, even if it is unique to the writer.
- **Failed attempt.** Letting it replace a nested name of its kind [mixed writers](bug-context-mixes-writers-beside-collector-pod.md), and was reverted. `event.pod` and a writer's `labels.pod` have the same structure and values.
- **Test.** `tests/reproductions/web_context_filters_on_mentioned_pod.py`.
