# After a mass loss of searchers, the survivors answered with 503

- **Found by** an independent model's test of coordination and growth.
- **Symptom.** After SIGKILL of 36 of 40 searchers, 2 to 5 of 12 searches waited 8 s and failed.
- **Cause.** The leader keeps many silent searchers listed for 10 s, and a unit was offered only to its replicas and six fixed neighbours.
- **Fix.** When all of those are suspects, a request goes to the receiving searcher, and then to any others that are not suspects.
- **Cost, by design.** Those searchers load the unit's chunks without being its replicas.
- **Test.** `tests/reproductions/mass_searcher_loss_fails_survivors.py`.
