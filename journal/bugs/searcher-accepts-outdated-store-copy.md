# A searcher joined with an outdated copy of a store

- **Found by** an independent model's reading of the check of generations.
- **Symptom.** It became ready, although the copy held no segment. Four searches through it still succeeded.
- **Cause.** Only indexers and `verify` compared generations.
- **Fix.** A searcher compares them before it first uses a store, and exits if they differ.
- **Cost.** Three more reads for each such store at its start. The check is not repeated, and is skipped if a generation cannot be read.
- **Test.** `searcher_accepts_outdated_store_copy.py`.
