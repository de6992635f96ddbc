# `terms` of many CIDR blocks or dates was quadratic

- **Found by** an independent model's test of queries.
- **Symptom.** With 65,536 blocks on 30,000 addresses, a core stayed busy for over 10 s after the timeout.
- **Cause.** Each distinct value was tested against every range, without a check of the deadline.
- **Fix.** Ranges are sorted, those inside another are dropped, and a value is found by binary search. The scan counts its work.
- **Test.** `tests/reproductions/terms_of_ranges_is_quadratic.py`, whose search now gets 200 within its 1 s.
