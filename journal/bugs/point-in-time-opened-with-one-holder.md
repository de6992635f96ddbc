# A point in time was opened with one holder

- **Found by** an independent model's test of reads.
- **Symptom.** 5 to 10 of 48 points in time that were opened while one of three searchers hung were lost with one later kill.
- **Cause.** The result of sending the second copy was ignored.
- **Fix.** The opening tries further searchers until one confirms, and the id names only holders that did. See also `point-in-time-has-one-holder.md`.
- **Cost**, by design: an opening waits for one probe of each newly silent candidate.
- **Test.** `tests/reproductions/point_in_time_opened_with_one_holder.py`.
