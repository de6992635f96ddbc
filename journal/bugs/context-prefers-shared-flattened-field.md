# A shared flattened field replaced the writer's field in surrounding lines

- **Found by** an independent model's test of the fix for [flattened names](context-ignores-flattened-writer-fields.md), which caused it in the command. The web page already had it.
- **Symptom.** The context had other writers' lines if they shared `kubernetes_container_name`, `syslog_host`, `log_host` or `container.uid`, and differed in `container_id`, `host_id` or `meta.host`.
- **Cause.** In `list_origin_values` and the page's `selectOriginValues`, the shared field outranked the other one. `container.uid`, which may be a user id, implied the host.
- **Fix.** A flattened field or a `uid` adds a constraint, and outranks only other such fields. `container.uid` implies no host. A pod or a container id still does, in any spelling.
- **Cost.** Beside `syslog_host`, a virtual host in an object of unknown meaning, such as `nginx.host`, narrows the context, since nothing tells it from `meta.host`. Beside `kubernetes_container_name`, `container_id` ends the context at a restart.
- **Test.** `context_prefers_shared_flattened_field.py`, `web_context_prefers_shared_flattened_field.py`, `origin_values_identify_only_the_writer`.
