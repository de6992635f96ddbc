# A scroll stayed on a holder that was cut off

- **Found by** an independent model's test of scrolls under faults.
- **Symptom.** After one holder had been replaced and the other had lost its link to the indexer, every page got 503 for 45 s while searches worked.
- **Cause.** The id named only one present member. Its 503 counted as an answer, so nobody looked for the replacement. A cut-off holder also counted as the second copy.
- **Fix.** A cut-off holder is called only after a look-up, and last. The repair replaces it.
- **Cost.** None measured.
- **Test.** `tests/reproductions/scroll_stays_on_cut_off_holder.py`.
