# A key that was never measured exceeded its storage quota for 330 s

- **Found by** an independent model's test of the operator's tools. It is a regression of [an earlier fix](many-keys-disable-storage-quotas.md).
- **Symptom.** With 30,000 indexes and 750 keys of 40 patterns each, a new key whose indexes already exceeded its quota was first refused after 330 s.
- **Cause.** The ledger has 0 stored bytes for such a key, so it got the delay of 5 minutes of a key that is far below its quota.
- **Fix.** Unmeasured keys have their own queue, which alternates with the keys that are due. Twins: a key that resumes writing, or whose patterns change, joins that queue behind the keys without a stored size.
- **Rejected.** With one queue, thousands of new keys delay a key near its quota, which was the earlier bug. Alternating with all measured keys spent half of the look-ups on keys far below their quota.
- **Cost.** While both queues exceed a round, keys near their quota get half of the look-ups. A measured key whose indexes only other keys fill can still wait 5 minutes, if the keys near their quota take every round's 4 s.
- **Test.** `measures_a_new_key_in_the_next_round_while_other_keys_exceed_the_lookup_timeout` in `dunlin-usage`. `unmeasured_keys_do_not_delay_a_key_near_its_quota` checks the other queue.
