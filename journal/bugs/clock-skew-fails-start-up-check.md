# An indexer refused to start on a sound store

- **Found by** the simulation, with seed 124.
- **Symptom.** An indexer exited with "the store does not list the new object".
- **Cause.** Its clock was an hour behind. Another indexer judged the age of its check object by the time in the key, and deleted it as abandoned. The two earlier
  attempts had failed for transient causes, and the last one alone decided.
- **Fix.** The age is measured by the store's clock. A refusal is permanent only if no attempt failed for a transient cause, which also covers a deletion during a pause of over 10 minutes.
- **Test.** `start_up_check_keeps_the_new_object_of_a_node_whose_clock_is_behind` and `start_up_check_does_not_refuse_a_store_after_one_conclusive_attempt` in `dunlin-store`.
