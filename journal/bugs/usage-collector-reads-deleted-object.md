# The usage collector read a deleted object

- **Found by** the fault test's `NoDeletedRead`, twice. The store's trace showed it in 3 of 41 simulated seeds.
- **Cause.** Two listings of `usage/final/` overlapped. The collector stored and deleted a node's object, forgot that node at a later listing, and then got it again from the earlier one. It skipped the missing object, so no count was wrong.
- **Fix.** A listed node whose final batches it stored within the last minute is ignored.
- **Cost.** None.
- **Limit.** A new collector can still list an object just before its predecessor's deletion lands. The ledger has that object's counts.
- **Test.** `listing_from_before_a_deletion_causes_no_read`.
