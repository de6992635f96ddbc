# A 200 that was no listing made a takeover drop the log

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** During a takeover, listings got status 200 with an `<Error>` document. 100 of 140 acknowledged writes were gone.
- **Cause.** `object_store` reads any XML as an empty last page. The successor then fenced slots that had been truncated long ago.
- **Fix.** The transport accepts only a whole `ListBucketResult` with `IsTruncated`, and with a token if that is true. Independently,
  the listing of a sealed stripe must hold the seal marker that was just written, which sorts last.
- **Twin,** from a model's review while fixing it: `object_store` panics if a batch delete reports an error for a key that it did not
  send. The transport now fails any `DeleteResult` with an error before `object_store` sees it.
- **Checked, and unchanged.** An empty listing of data objects, streams or final usage objects only postpones a deletion or a count.
  A probe needs the code `NoSuchKey`. A PUT or GET with a 200 needs an ETag. A missing usage ledger starts the counts at zero,
  and is created with `If-None-Match`, so a false 404 cannot replace it.
- **Cost,** by design: each listing is parsed twice.
- **Tests.** `tests/reproductions/listing_error_in_200_loses_log.py`, `crates/dunlin-log/tests/wrong_listings.rs` and `s3_response.rs`.
