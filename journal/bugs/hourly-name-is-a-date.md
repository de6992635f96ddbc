# `2026-01-02-13` sorted as a date

- **Found by** an independent model's test of queries.
- **Symptom.** Names with the hours 00 to 18 sorted before those with 19 to 23.
- **Cause.** The suffix was read as a UTC offset.
- **Fix.** Detection in undeclared fields rejects `-hh` and `-hhmm` after a day. The stored flags keep their meaning, so old and new segments answer alike: a dictionary with such an entry is not searched as ordered dates, and a field's kinds still follow the footer's definition. So `_field_caps` still lists a field of only the hours 00 to 18 as `date`, and a range with date bounds still reads those.
- **Cost.** One more binary search per day of a dictionary of dates. Not timed.
- **Test.** `tests/reproductions/undeclared_dates_and_numbers_match_too_much.py`.
