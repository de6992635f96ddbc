# `dunlin tail` printed no current line beside many future ones

- **Found by** an independent model's test, with 70 hours of lines from a host whose clock was a year ahead.
- **Cause.** It keeps the newest 50,000 buckets of 5 s, so its start moved into next year.
- **Fix.** Only past buckets count for that limit.
- **Cost.** A poll reads the oldest 60,000 buckets, so future lines beyond them are printed only once the start has moved far enough, without a note. 0.5.0 printed them.
  The fix stays, since current lines matter more. `tail_omits_new_lines_of_host_with_future_clock.py` is expected to fail.
- **Test.** `tail_omits_current_lines_after_future_lines.py`.
