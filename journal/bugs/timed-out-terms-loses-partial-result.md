# A search of `terms` that timed out lost its partial result

- **Found by** a review of term pruning, before any release had it, and shown on real processes.
- **How it showed.** With `allow_partial_search_results=true` and a `timeout`, a `terms` aggregation on a field of many keys returned `timed_out` with a total of 0, no hits and no buckets, although a part of the segments had been searched: 29 of 38 such searches, against 0 of 6 with an order that omits no key.
- **Cause.** If omitted keys may matter, the root discards the pass and repeats it. It also did so after the deadline, when the second pass can search nothing.
- **Fix.** A pass that timed out is not repeated. Its counts are lower bounds, as those of any partial result are.
- **Test.** `search_that_times_out_returns_its_first_pass` in `crates/dunlin-searcher/tests/search/pruned_terms.rs`.
