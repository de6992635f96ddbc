# `dunlin ingest` swapped the day and month of tied lines

- **Found by** an independent model's comparison of unreleased changes with 0.3.0.
- **Symptom.** With `@timestamp` declared as `yyyy-dd-MM HH:mm:ss`, the later lines of a tie moved from 5 January to 1 May.
- **Cause.** A tie that starts with the year was rewritten as if the month followed.
- **Fix.** The command reads the index's mapping, or else the templates, and leaves ties unchanged if it finds such a format.
- **Cost.** One to four more requests at the start.
- **Later fix.** If the key may read neither, or they take over 2 s, only ties with one reading are rewritten: ISO 8601 with a `T`, and a day that is over 12 or equals the month. The others stay unchanged, as in 0.3.0, so their order is not kept, and a note counts them.
- **Limit.** With such a key, a format that starts with `yyyy-dd-MM'T'` is still taken for ISO 8601. Excluding it would lose the order of RFC 3339 ties on 132 days of the year. `--no-parse-time` keeps every value.
- **Test.** `tests/reproductions/ingest_rewrites_tie_out_of_declared_format.py`.
- **Twins**, found by an independent model's review. `--time-zone` also swapped the day and month. Under such a format it now leaves the value unchanged, with a note: `ingest_time_zone_swaps_declared_day_and_month.py`.
  It still converts if the key cannot read the format. Quoted separators are now detected, and only the index's own templates count.
- **Replaced** by [a later fix](ingest-converts-into-day-first-format.md), which has the format with any key.
