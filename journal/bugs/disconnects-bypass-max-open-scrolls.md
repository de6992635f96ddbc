# Disconnects bypassed `max_open_scrolls`

- **Found by** an independent model's test of limits. Another saw 6 concurrent openings at a limit of 5 admit 2.
- **Symptom.** A key with a limit of 5 held 2,000 points in time, and other tenants' scrolls got 429.
- **Cause.** A disconnect dropped the handler between the opening of the snapshot and the check of the limit. Each opening also wrote its record before it counted, so concurrent ones counted each other and were all refused.
- **Fix.** The limit is checked before the opening, and again by the catalog in the transaction that adds the record. Opening and recording run in a task that a disconnect does not cancel, and that closes the snapshot if its request is gone. A node runs at most `max_open_scrolls` such tasks for a key.
- **Cost**, by design: none below the limit.
- **Test.** `disconnects_bypass_max_open_scrolls.py` and `concurrent_openings_fill_max_open_scrolls.py` in `tests/reproductions`; `admits_exactly_the_limit_of_concurrent_resources` in `dunlin-catalog`.
