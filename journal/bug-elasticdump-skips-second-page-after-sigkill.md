# An export skipped its second page after SIGKILL

- **Found by** an independent model's test of clients.
- **Cause.** The second page wrote its position to the catalog. [bug-first-scroll-id-skips-page.md](bug-first-scroll-id-skips-page.md) has the symptom, the fix and its cost.
- **Test.** `tests/reproductions/elasticdump_skips_second_page_after_sigkill.py`.
