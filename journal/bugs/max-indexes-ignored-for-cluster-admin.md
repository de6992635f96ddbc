# `max_indexes` was ignored for a key with cluster `admin`

- **Found by** an independent model's test of keys and limits, as a lead.
- **Symptom.** The key listed the limit, and created any number of indexes.
- **Cause.** No quota was sent for a cluster administrator.
- **Fix.** Such a key can write every name, so its limit counts every index, as its `max_stored_bytes` does. The per-key limit on the memory of mappings still does not apply to it.
- **Cost.** In a cluster of over 50,000 indexes, such a key needs a higher `max_indexes` to create more.
- **Test.** `limits_indexes_of_cluster_administrator` in the API tests.
