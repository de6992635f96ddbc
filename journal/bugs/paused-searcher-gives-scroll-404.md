# A paused searcher gave a scroll a 404

- **Found by** an independent model's test of reads.
- **Symptom.** A 7 s pause of the only searcher gave a 404, and the same request gave 200 afterwards.
- **Cause.** The paused holder was no member, so nobody asked it.
- **Fix.** See `live-scroll-gets-404.md`.
- **Cost**, by design: as there.
- **Test.** `tests/reproductions/paused_searcher_gives_scroll_404.py`.
