# A crash restored an erased type

- **Found by** the project's own review of 0.5.0.
- **Symptom.** A field that had got a new type after its erasure had the old one again.
- **Cause.** The removal was served before its commit, and a replay does not repeat it.
- **Fix.** Until that commit, a further change of the table blocks the index's views.
- **Test.** `crash_keeps_the_kind_that_a_removed_path_got_again`.
