# An export skipped its second page after SIGKILL

- **Found by** an independent model's test of clients.
- **Cause.** The second page wrote its position to the catalog. [first-scroll-id-skips-page.md](first-scroll-id-skips-page.md) has the symptom, the fix and its cost.
- **Also seen.** The control sometimes exits with 1: a restarted indexer answers 404 before it has joined. That is the first trigger of `live_scroll_gets_404.py`.
- **Test.** `tests/reproductions/elasticdump_skips_second_page_after_sigkill.py`.
