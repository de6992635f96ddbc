# Surrounding lines were filtered by a remote host

Found by an independent model's test of the clients.

- **Symptom:** a match with `err.hostname` had no context, and two matches could print a line twice.
- **Cause:** any path that ended in `host`, `pod` or `container` was required, and duplicates were removed only within one set of filters.
- **Fix:** search/origin.rs ranks the paths: names at the top level or in a shipper's object, then ids, then names in other objects except those of a request or its peer. Only the best rank of a line counts. Arrays count too. Duplicates are removed over the whole output.
- **Cost:** by design, one key in memory for each printed line. The ranking depends on names, so a remote host in an unlisted object still filters a line that has no host of its own.
- **Test:** tests/reproductions/context_filters_on_remote_host_field.py, and the unit test of search/origin.rs
