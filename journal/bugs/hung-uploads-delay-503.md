# Hung uploads delayed a bulk's 503

- **Found by** an independent model's recorded history, and another's test of the fix for repeated uploads.
- **Symptom.** If the store answered reads but completed no upload, a 503 took 25.8 s, where 0.3.0 takes 8.6 s.
- **Cause.** `may_be_uploading` counted the wait as progress while the unconfirmed bytes could be uploading at 32 KiB/s, with no evidence that anything was.
- **Fix.** A stream with an upload of over 1.5 s sends 1 KiB to each log prefix, and only an answer from its own counts as progress. The 503 takes 8.9 s. Bulks at 200 and 400 KB/s still succeed.
- **Cost.** Up to eight small PUTs a second for each stalled stream.
- **Test.** `write_outlasts_its_timeout_only_while_small_uploads_succeed`.
- **Not covered.** If only uploads above 500 KB hang for 8 s, for every indexer, a 20 MB bulk ended after 26.0 s on MinIO and SeaweedFS, since `SLOW_REPEAT_INTERVAL_FACTOR` spaces its repeats.
