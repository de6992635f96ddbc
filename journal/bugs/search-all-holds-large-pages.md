# An export of large documents took gigabytes

Found by an independent model's test of the clients, as a lead.

- **Symptom:** `dunlin search --all` took 1,218 MiB for 400 documents of 1 MiB.
- **Cause:** a page had 2,000 hits of any size.
- **Fix:** a page of over 64 MiB is abandoned and requested with fewer hits, and later pages are sized by their predecessor. The peak was 180 MiB (one run each).
- **Cost:** the abandoned transfers.
- **Not changed:** `--context` holds its matches. `tail` has [its own record](tail-holds-large-pages.md).
- **Test:** tests/reproductions/search_all_holds_large_pages.py
