# Statistics counted writes that were then lost

Found by an independent model's test of the operator's tools.

- **Symptom:** `_stats` and `_cat/indices` reported 101 documents, of which one survived the indexer's crash.
- **Cause:** they counted every buffered record.
- **Fix:** they count the rows and deletes of durable records only.
- **Cost:** none known. They do not wait for the store.
- **Test:** tests/reproductions/statistics_count_undurable_writes.py
