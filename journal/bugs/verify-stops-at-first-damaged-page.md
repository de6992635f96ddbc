# `verify` named only the first damaged page of a shard

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** It named 2 of 6 damaged pages.
- **Cause.** It shared the reads of a takeover, which stop at the first error.
- **Fix.** After a failure it checks each page alone. Twin: a damaged checkpoint hid the other checkpoints and every bundle. The bundles of a shard with a damaged page are checked once that page is restored.
- **Cost**, from the design: a damaged shard's pages are read twice.
- **Test.** `verify_stops_at_first_damaged_page.py`.
