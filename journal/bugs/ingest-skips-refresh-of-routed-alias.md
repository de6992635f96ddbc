# `dunlin ingest` ended before routed lines were searchable

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With a pipeline that sets `_index` to an alias, and a key for that alias alone, a count after the command missed its lines in 10 of 10 runs.
- **Cause.** A bulk's response names the index behind the alias, whose refresh the key may not request.
- **Fix.** If a refresh reaches no shard, the command refreshes every name that the key covers.
- **Cost.** One wider refresh for such keys.
- **Test.** `ingest_does_not_refresh_routed_alias.py`.
