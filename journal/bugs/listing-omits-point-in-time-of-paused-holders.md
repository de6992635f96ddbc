# The list of points in time omitted those of paused holders

- **Found by** a model's test of [the leads on coordination](../coordination-leads.md).
- **Symptom.** The list was empty during the pause, and complete afterwards. Closing all points in time uses the same list.
- **Cause.** One that no member held counted as not open, although its holders could rejoin.
- **Fix.** It is listed until no searcher has been lost for 30 s.
- **Cost, by design.** A point in time that is lost stays listed for that long.
- **Test.** `tests/reproductions/listing_omits_point_in_time_of_paused_holders.py`
- **Second fix.** An independent model's review found that closing all still skipped it after those 30 s. That now includes every record that is not known to be closed, for scrolls too:
  `tests/reproductions/close_all_skips_point_in_time_of_absent_holders.py`.
