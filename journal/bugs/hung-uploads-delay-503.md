# Hung uploads delay a bulk's 503, and its recovery (open)

- **Found by** an independent model's recorded history, and another's test of the fix for repeated uploads. No release has the first symptom; the second was not run on one.
- **Symptoms.** If the store answers reads but completes no upload, a 503 takes 25.8 s, where 0.3.0 takes 8.6 s.
  If only uploads above 500 KB hang for 8 s, a 20 MB bulk ends after 26.0 s, where it took 10.8 s before dce76b7 (one run each).
- **Causes.** `may_be_uploading` counts the wait as progress while the unconfirmed bytes could be uploading at 32 KiB/s. `SLOW_REPEAT_INTERVAL_FACTOR` also spaces the repeats of hung uploads.
- **No fix was tried.** Both rules stay, since without them valid bulks fail, partly applied, on a slow store.
- **Test.** `hung_uploads_delay_503.py`, expected to fail. The second symptom showed on MinIO and SeaweedFS, and a script for the local store did not reproduce it.
