# A successor waited 30 s for an owner that had ended its stream

- **Found by** the simulation, in 1 of 2,000 seeds.
- **Symptom.** A shard was unserved for 30 s after corrupt reads had failed its takeover by a node to which it was no longer assigned.
- **Cause.** A failed ownership ends the node's stream. Only a takeover sealed that stream, and the node had no shard to take over. It was live, so the successor awaited its release.
- **Fix.** An indexer writes the seal markers of each stream of its own that ends.
- **Cost.** Four PUTs for each such stream.
- **Test.** `successor_awaits_no_release_from_an_owner_that_has_ended_its_stream` in `dunlin-indexer`.
- **Twin**, found by another seed. If a stream ended while it was replacing one with a slow prefix, the replaced stream ended too, without markers. It now gets them:
  `successor_awaits_no_release_from_an_owner_that_was_sealed_while_replacing_its_stream`.
- **Twin**, found by an independent model's reading. The end of the next stream cancelled markers that were still being retried, and the takeover took 32 s.
  The last 64 seals now keep running: `end_of_the_next_stream_cancels_no_seal`.
