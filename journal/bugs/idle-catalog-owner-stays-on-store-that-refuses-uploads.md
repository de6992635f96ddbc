# An idle indexer's log stream stays on a store that refuses uploads

- **Found by** an independent model's test of [an earlier fix](stream-stays-on-store-that-refuses-uploads.md).
- **Symptom.** One of two stores answers every PUT with 500. The catalog's idle owner is killed 25 or 80 s later, and creating an index gets 503 (4 of 5 runs). Writes to existing indexes continue.
- **Cause.** Only a failed upload reveals the fault, so an indexer without writes keeps its stream, which a successor cannot fence.
- **Fix.** An idle stream that uses a store without `meta/` probes both stripes every 2 s. If exactly one fails, the indexer uploads empty slots, whose outcomes decide a replacement as for a busy stream.
- **Dropped attempt.** Regular empty slots passed the reproduction too. But if both stripes refused them, the indexer would lose shards that still serve reads and that no successor can fence.
- **Cost.** With several stores, one more PUT a second for each idle indexer. It stores nothing.
- **With one store,** or over 12, an idle indexer detected refused uploads only at its next one, and could not be taken over if it died first. It now sends the same probes every 10 s, and every 2 s after a failure.
  That costs 0.2 PUTs a second. It had been rejected once, because `idle_node_only_probes_and_sweeps` allowed no PUT. That test now allows exactly these, and checks that they store nothing.
- **Tests.** `idle_indexer_leaves_a_log_prefix_that_refuses_uploads`, `idle_catalog_owner_stays_on_store_that_refuses_uploads.py`, and `idle_stream_reports_the_failure_of_exactly_one_stripe` in `dunlin-log`.
