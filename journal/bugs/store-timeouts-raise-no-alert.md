# Store timeouts raised no alert

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** In a 40 s stall of the store, none of about 800 requests counted as an error, so `DunlinStoreFailing` could not fire.
- **Cause.** Errors were counted when a request's future completed, and every timeout drops that future.
- **Fix.** The metered backend counts a request that is dropped after 2 s or more as `cause="timeout"`. That covers every caller's timeout in one place.
  A request that a hedge overtakes only after 2 s counts too.
- **Test.** `tests/reproductions/store_timeouts_raise_no_alert.py`
