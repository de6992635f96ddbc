# Two short pauses of its holders ended a scroll

- **Found by** an independent model's test of the change that lets a catalog record decide whether a scroll is open.
- **Symptom.** Both holders paused twice for 16 s, a minute apart. A scroll with a keep-alive of 1 h then got a permanent 404.
- **Cause.** The sweep deleted a record that was unreachable at two consecutive sweeps, although its holders had rejoined between them.
- **Fix.** The sweep also applies the rule by which a search declares a loss: the node has a leader, and every absent searcher has been absent for 30 s.
- **Cost.** A lost scroll's record stays while searchers keep failing less than 30 s apart. It does not count toward `max_open_scrolls`.
- **Test.** `tests/reproductions/sweep_ends_scroll_after_two_short_pauses.py`.
