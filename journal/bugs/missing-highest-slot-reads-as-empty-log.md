# A highest log slot that read as missing counted as an empty log

- **Found by** an independent model's reading of the replay, as a lead without a script.
- **Symptom.** If a listing names a highest slot that a GET does not find, the replay returned no records and no error.
- **Cause.** `read_records` assumed that only a sweep deletes that slot. The listing after the seal also started at the slot of an earlier,
  unchecked listing, so a number that was too high hid every real slot.
- **Fix.** A listed highest slot that is missing is `Corrupt`, and the early listing counts only once its slot has been read. After any
  `Corrupt` the replay forgets its listings and ranges. That also lets a restored object of another size end the error without a restart.
- **Not detectable,** as before: the deletion of the newest log objects before they are listed, since nothing refers to them.
- **Cost,** by design: after a `Corrupt` error, the next attempt seals and lists again, and waits out the lease from then.
- **Tests.** `crates/dunlin-log/tests/wrong_listings.rs` and `tests/reproductions/restored_log_object_needs_restart.py`.
