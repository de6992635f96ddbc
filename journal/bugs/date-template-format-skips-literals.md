# A dynamic template's `format` was not applied to every literal

- **Found by** an independent model's review of a fix.
- **Symptom.** Under `yyyyMMdd`, a deletion from `20260104` also removed earlier days. `search_after` and `missing` were read as strings, and date math was refused.
- **Cause.** The format was applied only to stored values and to non-numeric literals of predicates that had compiled without it. A deletion's checks ignored it.
- **Fix.** Bounds are resolved in the format before compilation and before those checks. Numeric literals, cursors and `missing` use it. The inspection for a deletion counts values in the format as dates, so a malformed bound is refused.
- **Cost.** A deletion parses such a field up to its first date. Not timed.
- **Later fix.** A cursor or `missing` such as `"20260103"` stayed a number. It is now a date if the field has dates and no plain or quoted number, which takes a pass over rows and a second search. Reading it always as a date would repeat the pages of a field of quoted numbers. An aggregation also reads a JSON number as `missing` in the format, declared or not, as OpenSearch does.
- **Test.** `tests/reproductions/date_template_format_skips_literals.py`.
