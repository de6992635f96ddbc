# A truncated file of the blob service stopped a shard's commits

- **Found by** an independent model's test of the fix for truncated segments.
- **Symptom.** A replayed delete had to read a segment whose file was truncated. No index of that shard committed again.
- **Cause.** The service answered `InternalError`, which nodes retry. Deletes are deferred only for permanent errors.
- **Fix.** It answers 500 `ObjectDamaged`, also for a file that is removed or loses content while it runs. Nodes treat that as corruption.
- **Cost.** One `fstat` per read.
- **Test.** `damaged_file_fails_only_its_key_which_still_exists` in `dunlin-blob`.
