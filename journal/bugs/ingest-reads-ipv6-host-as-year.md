# `dunlin ingest` read an IPv6 host as a year

Found by an independent model's test of the fixes of `dunlin ingest`. A fix had caused it, and it was never released.

- **Symptom:** a syslog line from `2001:db8::1` was dated 2001.
- **Cause:** a trailing year could be followed by any colon.
- **Fix:** a colon before a hexadecimal digit or another colon continues an address.
- **Test:** tests/reproductions/ingest_reads_ipv6_host_as_year.py
