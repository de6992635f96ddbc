# `activate` failed on three stores of 0.3.0

- **Found by** an independent model's test of 0.5.0.
- **Symptom.** The original and the copy both stayed retired, with "URL 3 of --store is an outdated copy".
- **Cause.** Stores without an id shared one key for their confirmations, so the advance of one outdated the next.
- **Fix.** The commands skip the generation of such a store. The first node creates the ids, which the original then lacks.
- **Test.** `test_move_of_three_stores_without_ids`. The script was `activate_fails_on_three_stores_without_ids`.
