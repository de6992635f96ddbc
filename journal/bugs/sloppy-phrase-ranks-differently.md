# A phrase with slop ranked hits otherwise than Lucene

- **Found by** an independent model's test of clients.
- **Symptom.** `card card declined y` ranked above `card declined card y`.
- **Cause.** The frequency counted a window for every start, where Lucene counts only the narrowest of a run.
- **Fix.** `Phrase::sum_window_weights` follows Lucene's matcher, written from memory and compared with OpenSearch's order in the script.
- **Cost.** None known.
- **Test.** `tests/reproductions/sloppy_phrase_ranks_differently.py`.
