# A bulk saw an alias swap in reverse

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** During an atomic swap, the delete of `delete X, index X` went to the new index and the later item to the old one. X was then missing through the alias.
- **Cause.** Targets that cannot create an index were resolved in a second round, after the others.
- **Fix.** A name has one result for all its targets. All aliases and refusals of a write are confirmed in one request, which shard 0 answers from one state, so two
  aliases that move together are not seen half moved either. A delete still finds an index or an alias that another item creates, since that request comes last.
- **Cost**, by design: that request is not split at 4,096 look-ups, and is bounded by the 100,000 names of a bulk. A bulk with an invalid line that must confirm
  several names, one of them an alias, waits for one more store request.
- **Test.** `tests/reproductions/alias_swap_reorders_bulk.py`, `crates/dunlin-catalog/tests/catalog/write_targets.rs`, and the simulation's `ItemOrder` check.
