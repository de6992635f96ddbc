# `dunlin ingest` converts a time into a day-first format (open)

- **Found by** an independent model's test of 0fd7d80, which caused it.
- **Symptom.** Under `yyyy-dd-MM'T'HH:mm:ss[.SSS][XXX]||yyyy/MM/dd HH:mm:ss`, `--time-zone` stored `2026/01/05` as 1 May.
- **Cause**, from the code: `swaps_day` checks the separator of the input, but not that of the output.
- **No fix was tried.** That commit stays, since without it `--time-zone` skips ISO 8601 times beside any day-first format.
- **Test.** `ingest_converts_time_into_day_first_format.py`, in `tests/reproductions` and expected to fail.
