# A shard ignores a new retention after the catalog's log was given up (open)

- **Found by** an independent model's test of storage.
- **Symptom.** An acknowledged raise from 60 s to 400 days had no effect, and 1,000 lines expired.
- **Cause.** The catalog went back one version of the index, and gave the change a number that the shard already had.
- **No fix was tried.** The catalog could skip past each shard's reported version, but a change can precede that report, and sending its older settings could shorten a retention. Numbers that include the catalog's epoch would avoid both.
- **Test.** `shard_ignores_retention_after_catalog_log_is_given_up.py`, an expected failure.
