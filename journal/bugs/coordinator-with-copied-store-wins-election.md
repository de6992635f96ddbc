# A coordinator that listed a copy of one store won the election

- **Found by** an independent model's test of the fix for restored copies.
- **Symptom.** A coordinator and an indexer with a copy of one store were refused. When the leader restarted, that coordinator won and admitted the indexer, which stored acknowledged writes only in the copy.
- **Cause.** An election did not depend on the proof, and the leader was the only reference for a joining indexer's stores.
- **Fix.** A coordinator whose proof has shown such a copy does not stand for election until a proof succeeds. One that starts without a leader has proved nothing,
  so with several stores a joining indexer also needs the first answer of up to three running indexers to confirm its write.
- **Cost, by design.** `FindObjectRequest` names one store. If the listed indexers hang, a start takes 2 s longer.
- **Not covered.** If no node that lists the original answers, nothing distinguishes an outdated copy from a store that was moved on purpose.
- **Test.** `tests/reproductions/coordinator_with_copied_store_wins_election.py` and `coordinator_with_copied_store_starts_without_leader.py`.
