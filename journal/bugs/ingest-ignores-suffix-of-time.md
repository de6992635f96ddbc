# `PM`, a zone or a year after a time was ignored

- **Found by** an independent model's test of the command line.
- **Symptom.** Lines were off by hours or years, with no note.
- **Cause.** The parser accepted a prefix, and read only some zones after it.
- **Fix.** `time_suffix.rs` reads `AM`, `PM`, IANA names, `GMT+8` and a year. A note counts abbreviations such as `CST` that differ from that of `--time-zone`. Twins: in `08:00:00,500,GET` the status was a fraction; the hour that daylight saving repeats was always the first; a server refused `date`'s en_US default and PHP's named zone as `@timestamp`.
- **Cost.** Python's `08:00:00,500,INFO` cannot be told from a status column. It keeps its order, and needs `--time-format` for its milliseconds.
- **Test.** `tests/reproductions/ingest_ignores_suffix_of_time.py`; `reads_the_time_of_each_format`, `notes_a_zone_that_was_not_applied`, `infers_years_and_applies_overrides`, `reads_12_hour_clocks_and_named_zones`.
- **Variants,** from an independent model's test: `:123` as milliseconds hid the zone after it, and `p.m.` was ignored, as was an offset after a tab in a member's value. All three are now read (`reads_rare_spellings_after_the_seconds`).
  A second test found that `P.M. Smith` then added 12 hours, so the previous line decides it, as for `PM:`.
  In a text line a tab still separates columns, and a three-digit number that follows the seconds after a colon adds under a second.
- **A regression of that change,** found by a third test: after such a number, `10:00:00:200 2021 bytes` gave a year and `10:00:00:404 -1000 rows` a zone, which 0.5.0 did not read.
  **It is open** (`quantity_after_a_status_is_no_year_or_zone`). 906213e9 let a number before a lowercase word start the message, and was undone: a fourth test showed that `10:00:00:200 2021 core-sw1`
  and `10:00:00:200 +1100 info` then lost their year and offset (`ingest_ignores_year_before_lowercase_host.py`). Those are log formats, with the same form.
