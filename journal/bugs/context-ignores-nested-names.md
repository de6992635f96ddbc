# Surrounding lines came from other pods and hosts

- **Found by** an independent model's comparison of unreleased changes with 0.3.0.
- **Symptom.** `--context` ignored `labels.pod` beside `host`. The web page also ignored `attributes.host.name` and `meta.hostname`.
- **Cause.** A nested name counted only on a line without any other writer field, and the page lacked that rule.
- **Fix.** In both, it counts unless the line has a better field of the same kind, if at least half of the writer's nearby lines have it.
- **Cost.** One more round of searches for such a line.
- **Test.** `context_includes_other_pods_beside_host.py` and `web_context_ignores_nested_host.py` in `tests/reproductions`.
- **Regression**, found by an independent model's review. `nginx.host` then split a pod's lines by site. A nested host no longer counts beside a pod or a container id: `context_filters_on_virtual_host_beside_pod.py`.
  A second review found that an empty `pod` then hid `meta.host`. An empty value or `-` now replaces no other field: `context_ignores_host_beside_empty_pod.py`.
