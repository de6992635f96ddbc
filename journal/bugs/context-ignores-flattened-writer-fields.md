# Surrounding lines ignored flattened names of a host or pod

- **Found by** an independent model's test of the clients.
- **Symptom.** `dunlin search --context` printed other writers' lines if the field was `kubernetes_pod_name`, `syslog_hostname` or `k8s.pod.uid`.
- **Cause.** `rank_field` split a path only at dots and lacked the suffix `uid`, unlike the web page.
- **Fix.** It accepts both. No cost.
- **Test.** `context_ignores_flattened_writer_fields.py`, `origin_values_identify_only_the_writer`.
