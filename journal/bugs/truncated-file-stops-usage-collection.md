# A truncated file of the blob service stopped the collection of usage

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With one truncated file of `usage/final/`, a flush got 503 and the tables showed no later line. `verify` stopped there. The error for a truncated generation named no remedy.
- **Cause.** These readers handled a wrong checksum, but not the service's `ObjectDamaged` response.
- **Fix.** They treat both alike.
- **Cost.** An indexer now exits at its start for such a generation, instead of waiting forever.
- **Test.** `truncated_file_stops_usage_collection.py`.
