# `verify` passed or did not name some damaged objects

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** It passed a corrupt leader record and a corrupt bundle directory, stopped at the first corrupt head, did not name a missing log object, and
  failed a sound bucket beside a foreign key with `//`.
- **Cause.** It read only what a takeover reads, with the takeover's error handling, and listed the whole bucket.
- **Fix.** It checks the leader record, the usage objects and every directory, goes on after a corrupt head, and lists only the cluster's prefixes. A replay's error names the
  missing slots. It also shares the takeover's check that sequence numbers continue from one stream to the next.
- **Test.** `verify_omits_damaged_objects.py`.
