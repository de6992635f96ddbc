# A resumed holder lacked a scroll's position

- **Found by** an independent model's test of the change that moved scroll state to the holders. No release has the bug.
- **Symptom.** With sort values over 2 KiB, a page was read while one holder was paused. After the other was killed 10 s later, the newest id got 404.
- **Cause.** A write skipped an unresponsive holder, and nothing copied the value to it later.
- **Fix.** A holder sends its copy again after each write (`point-in-time-has-one-holder.md`). A value that the reachable holders lack, and have not replaced, is a 503 while a searcher is silent or has just left.
- **Cost**, by design: none beyond that copy. The value is still lost if its only holder dies before another searcher has been reachable for about a second.
- **Test.** `tests/reproductions/resumed_holder_lacks_scroll_position.py`, and `value_that_a_holder_missed_is_unavailable_until_it_is_copied` in `dunlin-searcher`.
