# A partial search waited a minute for each uncached segment

- **Found by** an independent model's test of reads.
- **Symptom.** In a store outage it took 64 s with one uncached segment, and over 200 s with six.
- **Cause.** Each round, and each repeat without a failed segment, waited out the store's retries again.
- **Fix.** A partial search gives up on a round in which no chunk arrives for 8 s, or for half of its remaining time. It then reads those data prefixes only from caches and owners, and waits 1 s for each other prefix.
- **Cost.** With a prefix that answers after more than 8 s, a partial search now lacks its uncached segments.
- **Tests.** `partial_search_waits_once_for_a_failing_store`. `tests/reproductions/partial_search_waits_per_segment_in_outage.py` passes too, but no longer reaches this code, since a whole outage now gives no view.
