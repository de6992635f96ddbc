# `dunlin ingest` read a signed quantity as a zone

- **Found by** an independent model's test of the clients.
- **Symptom.** `+10% load`, `-12°C` or `+10/s` after a time without a zone moved the line by 10 or 12 hours, without a note. `2000°C` after a time without a year was the year.
- **Cause.** Only a letter, a digit or `_` made a number part of a longer word.
- **Fix.** A number before a unit symbol is neither an offset nor a year. Before `/` it is ambiguous, so `--time-zone` decides and a note counts the line. `+0200`, `+10:00`, `GMT+10`, `-03/postgres` and an offset without a space before it stay zones.
- **Cost.** A real offset in ` +1000/INFO` or ` -03/512` needs `--time-zone`, and gets the note. PostgreSQL writes `+10` before a space or a comma, so one line cannot decide `+10 users`, `+10,000` or `PM:`. The previous line does: if it had the same format and a shorter suffix, and only the shorter reading is within an hour of its time, the rest is the message. That excludes `+1000` and `+10 LOG`: with them, one line without a zone shifted all later ones, as a second test found. A first line, and one after a longer gap, still get the offset.
- **Failed attempts.** The first fix missed `-12,5°C`, `+10-20%` and `-1200 €`, and lost the offset of `-03%app` and the year of `2019%SYS-5`, as an independent model's test found (`ingest_reads_decimal_comma_quantity_as_zone.py`). The second lost the offset of `+1000 €25` and read one from `+10%CPU` (`ingest_drops_offset_before_leading_symbol.py`, `ingest_reads_percentage_before_letter_as_zone.py`). ` +10 % ls` still loses its offset. A list of permitted delimiters would silently drop a real zone before any other.
- **Tests.** `previous_line_decides_an_ambiguous_suffix` and `distinguishes_signed_quantity_from_zone_offset` in `crates/dunlin/src/ingest/records/tests.rs`.
