# `dunlin ingest` swapped the day and month under two more formats

- **Found by** an independent model's review of the fix for `yyyy-dd-MM`.
- **Symptom.** With `--time-zone` under `yyyy.dd.MM`, 5 January was stored as 1 May.
- **Cause.** Only `-` and `/` counted as separators of a day-first format.
- **Fix.** A period counts too. Only a value with the format's separator stays unconverted.
- **Cost.** Such a value is not converted to the zone, and a note counts it.
- **Test.** `tests/reproductions/ingest_swaps_dotted_day_and_month.py`.
- **Replaced** by [a later fix](ingest-converts-into-day-first-format.md), which converts such a value.
