# Nodes kept using the original of one moved store

- **Found by** an independent model's test of 0.5.0.
- **Symptom.** After `retire` and `activate`, a partitioned or idle indexer acknowledged 75 to 160 writes into the old store. A remaining searcher failed the tier's searches, and a remaining coordinator kept every new indexer out.
- **Cause.** Both lists share the store of `meta/`, from which `activate` deletes the marker. Only indexers repeated the check of generations, every 5 s. Coordinators never made it.
- **Fix.** Both commands restart the history ([design](../history-restarts.md)), and a stream's approval reads the leader record. Every role checks the generations at its start, and again once it follows a leader.
- **Twin,** from reading the code. A delayed commit could land after the activation, and reference a bundle that the copy lacks. `retire` now swaps each owned head.
- **Failed attempt.** That swap first raised the swap count. An independent model showed that a restored older head then outranked its copies, which lost 20 of 20 lines
  (`retire_hides_older_head`). It now changes only the writer; `older_head_is_repaired_after_a_retirement` tests that.
- **Tests.** `test_every_node_left_running_through_the_move_of_one_store_exits` and `delayed_commit_does_not_change_a_retired_store`. The scripts were `partitioned_indexer_writes_to_retired_store`,
  `idle_indexer_writes_to_retired_store`, `coordinator_with_retired_store_blocks_indexers` and `searcher_keeps_using_moved_store`.
