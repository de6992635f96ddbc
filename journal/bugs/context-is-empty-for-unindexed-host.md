# Surrounding lines were empty if the host was not indexed

- **Found by** an independent model's test of the clients.
- **Symptom.** Under `dynamic: false`, `--context` and the web page showed no neighbour and no error.
- **Cause.** They filtered on a field that is only in `_source`.
- **Fix.** A filter is used only if it matches in the line's own millisecond. `_source` is compared in any case.
- **Cost**, from the design: up to two small searches for each value of a host, pod or container, in place of `_field_caps`.
- **Test.** `tests/reproductions/context_is_empty_for_unindexed_host.py`.
