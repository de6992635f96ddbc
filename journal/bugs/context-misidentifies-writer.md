# Surrounding lines misidentify the writer

- **Found by** a model's review of the fixes for surrounding lines.
- **Symptom.** `smtp.host` on every line counted as the writer, writers in `event.pod` were mixed, and a container's lines from before its restart were hidden.
- **Cause.** A list named the peers, of which any service can be one. `event` always meant a subject. An id counted beside a name.
- **Fix.** A list names the prefixes of a writer's host instead. `event.` is an envelope if nothing else names a writer. A container's name replaces its id beside a pod, or beside a host if both are in one object. Both must be among the selected fields.
- **Regression.** The first fix needed no host, and an independent test found that it mixed concurrent containers with one name, such as the tasks of an ECS service. The script expected that, and now expects it only within a pod. Without a host or pod, a container's lines under an earlier id are hidden.
- **Rejected.** Dropping every id beside any container name mixes replicas: `context_prefers_shared_flattened_field.py`.
- **Cost.** `acme.host` no longer identifies a writer. No rule can tell it from `smtp.host`: the lines can be equal but for the name. That error shows too many lines, under the heading "all writers", whereas the other one hid lines.
- **Test.** `context_misidentifies_writer.py`, `selects_hosts_pods_and_containers_of_the_writer`.
