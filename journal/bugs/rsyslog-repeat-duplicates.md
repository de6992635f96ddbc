# A node's own retry stored rsyslog's lines twice

Known from the manual; reproduced by an independent model's test of the known bugs.

- **Symptom:** one bulk in a 12 s stall of the store got 200, and was stored twice.
- **Cause:** the node called the handler again after a timeout, with new batch ids.
- **Fix:** the router gets rsyslog's 5 minutes as its timeout, and repeats the same batches, which owners deduplicate. The handler is repeated only
  after an error that wrote nothing. The second write of repaired lines waits out an overload. The API key is checked each second after 8.5 s.
- **Limit:** an owner forgets a silent sender's outcomes if over 256 are overwrites or errors. That happened after 17 s, and now only after 317 s, when every sender has given its batch up.
- **Test:** tests/reproductions/rsyslog_repeat_duplicates.py
