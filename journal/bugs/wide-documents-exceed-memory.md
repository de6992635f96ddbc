# Small builds of wide documents passed the memory limit

Found by an independent model's test of the write path, as a lead.

- **Symptom:** 32 clients with documents of 55,000 fields took a 32-core indexer with a limit of 1,024 MiB to 2,113 MiB.
- **Cause:** only the number of cores bounded builds of up to 2 MiB, and the estimate of a build omitted its columns.
- **Fix:** the estimate includes up to 64 MiB of columns, and small builds have their own bound. The peak was 665 MiB (one run each, release build before and development build after).
- **Cost,** by design: small builds can wait for each other. At least four run at once. Throughput was not measured.
- **Test:** tests/reproductions/wide_documents_exceed_memory.py
