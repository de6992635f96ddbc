# A missing second holder was never replaced

- **Found by** an independent model's test with recorded histories.
- **Symptom.** Points in time that were opened during a 1 s pause of one of two searchers got 404 when the other was killed 10 s later.
- **Cause.** The opening skipped a suspect searcher, and nothing added a copy later, also not after the loss of a holder.
- **Fix.** Each second, a holder sends its copy to another searcher unless a ready member has confirmed the same expiry time and scroll state. That also repairs a missed extension. Searchers remember closings, so that a copy in transit does not reopen one.
- **Cost**, by design: a copy is sent again after each write of scroll state, which only searches and sort values of over 2 KiB cause. A holder that rejoins can leave three copies. Searcher messages changed.
- **Test.** `tests/reproductions/point_in_time_has_one_holder.py`, and `replaces_each_lost_holder_with_the_scroll_state` in `dunlin-searcher`.
