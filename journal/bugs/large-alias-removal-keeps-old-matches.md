# A large `_aliases` request could leave an alias on two indexes

- **Found by** an independent model's reading of [the fix for concurrent swaps](concurrent-alias-swaps-leave-two-indexes.md).
- **Symptom.** After 500 removals over 300 indexes, the next one missed an index that had just got its alias, and the request succeeded.
- **Cause.** Past 2^20 steps, the transaction silently kept the caller's resolution of a wildcard.
- **Fix.** A removal that already lists every index of its aliases is not resolved again. The others share a budget of their listed matches plus 4,000,000 steps, and exceeding it fails the request.
- **Cost.** That is a 400, for example for 40 removals of an alias pattern that each scan 100,000 names.
- **Test.** `last_of_many_removals_applies_to_a_new_index` in `dunlin-catalog`.
