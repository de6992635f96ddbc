# Date formats ignored conflicting fields, and refused exponents and zone abbreviations

- **Found by** inputs after public bug reports (`date_format_misreads_conflicting_fields`, `date_refuses_epoch_with_exponent`, `date_refuses_zone_abbreviation`).

| Symptom | Cause | Fix |
|---|---|---|
| `3:04 PM` under `H:mm a` was 03:04, so a later format with `h` never applied. A wrong weekday was accepted. | One field of each kind decided, and the others were dropped. | Every field must agree with the result. A weekday is checked only beside a year. |
| `02:30 CET` in the repeated hour was summer time. | `CET` is also a zone of the database, whose earlier offset was taken. | `CET`, `EET`, `MET` and `WET` take the later one. |
| `MSK` was refused. | Only 14 abbreviations were known. | 34 more. `AST`, `CST` and `IST` name several offsets, and stay errors. |
| `UNIX` refused `1.7673230455E9`. | No exponent was read. | The `date` processor reads one. A query does not, since `12e4` may be an identifier. |

- **Cost.** A stored value whose parts conflict is no longer a date in a field with that `format`.
- **Tests.** `refuses_components_that_conflict`, `reads_zone_abbreviations`, `formats_read_the_same_instant`, `passes_the_input_cases_of_date_formats`.

**Regression,** found by an independent model's test: a zone's name replaced the offset before it, so `02:30 +02:00 CET` was an hour late. The offset now decides (`zone_name_overrides_stated_offset.py`).
