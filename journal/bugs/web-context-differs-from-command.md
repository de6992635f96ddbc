# The web page and `--context` chose different fields of the writer

- **Found by** an independent model's test of the fix for [shared flattened fields](context-prefers-shared-flattened-field.md).
- **Symptom.** Unlike the command, the page ignored `host.id` beside `host_hostname`, `meta.host` beside `pod_hostname`, and `_kubernetes_pod_name`, so it showed other writers' lines.
- **Cause.** `ORIGIN_FIELD` read `hostname` as a suffix, so `pod_hostname` named a pod and `host_hostname` was not flattened. `WRITER_PREFIX` refused a leading underscore.
- **Fix.** The page splits a name as `rank_field` does.
- **Cost.** In the page, `nginx.host` beside `pod_hostname` now narrows the context, as it does in the command.
- **Test.** `web_context_differs_from_command.py`.
