# rsyslog lost lines with invalid UTF-8

Found by an independent model's test of the clients.

- **Symptom:** a line with one Latin-1 byte, or that rsyslog had truncated inside a character, was never stored, and nothing reported it.
- **Cause:** the item was refused, and rsyslog reads no item errors.
- **Fix:** for rsyslog and syslog-ng, invalid UTF-8 becomes U+FFFD. The twins, invalid JSON and an unreadable `@timestamp`, are stored as the text of
  a `message` in a second write, since only the router knows the mapping's date format. That is limited to items without an id, so it cannot overwrite or
  reorder. The manual's configuration raises `maxMessageSize`.
- **Rejected:** the same for all senders. Those that read item errors would have their documents altered without being told.
- **Cost, from the design:** one more UTF-8 check for these senders, and a second log round for a bulk with an invalid line.
- **Test:** tests/reproductions/rsyslog_loses_lines_with_invalid_utf8.py, and `stores_the_invalid_lines_of_syslog_daemons`.
