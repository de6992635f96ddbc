# The manual's elasticdump commands rounded large integers

- **Found by** an independent model's test of the clients.
- **Symptom.** A copy of an index had other 64-bit ids, and both commands succeeded.
- **Cause.** elasticdump reads numbers as doubles by default.
- **Fix.** The commands have `--support-big-int`.
- **Test.** `tests/reproductions/elasticdump_rounds_large_integers.py`.
