# `--context` mixed containers that have only an id

- **Found by** an independent model's test of the clients.
- **Symptom.** Lines with `host` and `container_id` got the neighbours of every container on the host.
- **Cause.** Any name took precedence over every id.
- **Fix.** A name replaces only the id of its own kind, as in the web page.
- **Test.** `origin_values_identify_only_the_writer`.
