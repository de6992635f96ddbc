# An overload of expensive index expressions got 503

- **Found by** an independent model's test, in which 18 of 20 concurrent requests failed. Another model reproduced it.
- **Symptom.** Of 200 concurrent searches with an expression near the limit on steps, 176 got 503. So did 167 of 200 requests for its mappings.
- **Cause.** The queues of the client and of the catalog's owner had no timeout, so the 8 s of a catalog read expired in them.
  Each request for mappings also first spent the budget of a whole batch on the owner's I/O thread.
- **Fix.** Both queues refuse with 429 after 5 s. A look-up that was queued on its node and then times out gets 429 too. A description moves to the CPU pool after 1/64 of that budget.
- **Failed attempt.** The timeouts alone left 31 and 105 of the requests for mappings with 503.
- **Cost.** A request that would have started after 5 to 8 s is refused. A queued look-up reports the start of a catalog outage as 429.
- **Remaining,** by the code: a look-up that waits under 5 s, only at the owner, and then runs for over 3 s still gets 503.
- **Test.** `tests/reproductions/long_expressions_time_out.py`.
