# A successor sealed one stripe of a healthy owner, and could not seal the other

- **Found by** an independent model's test of [the fix for a stall beside an outage](stall-beside-store-outage-stops-writes.md).
- **Symptom.** One of two stores hung, and 1.5 s later the other stalled for 3 s. In 5 of 9 runs, half of the indexes refused writes until the hung store returned.
- **Cause.** Indexers resumed seconds apart, and the leader quarantined the last while it was leaving its stream. Its successor sealed the reachable stripe, which ended that owner, and then waited for the other.
- **Fix.** A successor seals nothing while the store of a stripe has been silent for 2 s. It polls the head, and a running owner releases the shard.
- **Result.** The script passed over 30 runs, but only one had the quarantine. It also passed 13 of 13 without the fix, with no quarantine. The test fails without it.
- **Cost.** Ten reads of the head a second for each such shard, while a dead owner's store is down.
- **Limit.** One silent prefix of a store that answers is not known to the successor.
- **Test.** `successor_seals_no_stripe_while_the_store_of_the_other_is_down`.
