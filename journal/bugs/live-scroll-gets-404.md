# A live scroll got a 404

- **Found by** an independent model's test with recorded histories.
- **Symptom.** A node that had just restarted, or a 4 s pause of both holders, gave a 404. The same request succeeded later.
- **Cause.** The lookup reported 404 if all known members denied holding it, also if the holders were not among them.
- **Fix.** A 404 needs evidence: a searcher recorded the closing; or every member answers, and one saw it expire or all first holders deny it; or this node has known the membership for 30 s, and no searcher has left in that time without draining or being replaced at its address. In the last case the node closes the point in time on any searcher that rejoins later. A 404 also [deletes its catalog record](closed-point-in-time-stays-open.md). Everything else is a 503. The lookup also goes past the first 64 searchers.
- **Cost**, by design: after the loss of both holders, 503 for up to 30 s after the last loss of a searcher, before the 404.
- **Test.** `tests/reproductions/live_scroll_gets_404.py`, and `is_unavailable_while_its_holders_may_rejoin_and_stays_lost_afterwards` in `dunlin-searcher`.
