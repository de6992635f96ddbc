# One mapping update exhausted the memory of both indexers

- **Found by** an independent model's test of the guards.
- **Symptom.** With 20,000 fields on 768 indexes of 15 shards, both indexers were killed, and another tenant's writes got 429 and 503.
- **Cause.** The catalog encoded the mapping for each index and shard, and all requests at once.
- **Fix.** A request has [each mapping once](shared-template-overflows-messages.md), and the requests in flight have at most 32 MiB of mappings. The script's largest node took 79 MB in one run.
- **Cost**, by design: requests to a shard without an owner keep their part of the 32 MiB for up to 10 s, which can delay other changes of indexes with over 4 KiB of mapping.
- **Twin**, from a model's review while fixing it: a change of `index.query.default_field` copied and hashed the mapping for each index, under the catalog's lock. It now does so
  for each distinct mapping. `many_indexes_of_large_template.py` sends that change.
- **Test.** `tests/reproductions/mapping_update_exhausts_indexers.py`.
