# Stalled uploads closed a scroll

- **Found by** an independent model's test of histories under faults.
- **Cause.** The second page wrote its position to the catalog. [first-scroll-id-skips-page.md](first-scroll-id-skips-page.md) has the symptom, the fix and its cost.
- **Test.** `tests/reproductions/scroll_is_closed_by_stalled_uploads.py`.
