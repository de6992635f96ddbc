# A bulk of a million updates got 503 on every attempt

Known from the manual; reproduced by an independent model's test of the known bugs.

- **Symptom:** each attempt applied a part, and failed after 8.5 s.
- **Cause:** one fixed deadline covered a bulk of any size.
- **Fix:** a write fails after 8.5 s without progress, or after 5 minutes. The owner records a batch's progress: a segment read, a further record, a confirmed upload.
  The router asks for it 1 s before its deadline, so a write of under 7.5 s sends nothing more. An owner that does not reach the store extends nothing.
- **Rejected:** an "unfinished" response and a repeat, which would send the message again and discard the reads in progress.
- **Cost:** one new RPC. The million updates took 18.4 s (one run, a development build, a busy machine).
- **Test:** tests/reproductions/large_bulk_never_succeeds.py
