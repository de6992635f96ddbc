# `dunlin tail` held all new lines of 5 s in memory

Found by an independent model's test of the clients, as a lead.

- **Symptom:** `dunlin tail` took 821 MiB for 400 documents of 1 MiB.
- **Cause:** a page had 5,000 hits of any size, and all pages of a 5 s interval were held for sorting.
- **Fix:** pages are [bounded like an export's](search-all-holds-large-pages.md), and lines are sorted and printed whenever they reach 64 MiB. The peak was 175 MiB (one run each).
- **Cost:** the abandoned transfers. Over 64 MiB of new lines in one interval are in time order only within each batch.
- **Test:** tests/reproductions/tail_holds_large_pages.py
