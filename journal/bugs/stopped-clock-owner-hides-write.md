# An owner whose clocks had stopped hid an acknowledged write

- **Found by** an independent model's test of [the fix for stopped clocks](stopped-clock-serves-old-state.md).
- **Symptom.** After a 7 s pause with stopped clocks, a count omitted a write from before the pause in 11 of 12 rounds, although the searcher's request had revealed the pause.
- **Cause.** The owner confirmed its lease again, but judged the age of its view by the stopped clock.
- **Fix.** A view that was completed before the last detected stop is not recent, so the request takes the newest one. Read leases are granted on the same view.
- **Cost**, by design: after a stop or a forward step of a clock, searches force one advance of each shard with new writes.
- **Test.** `tests/reproductions/stopped_clock_owner_hides_acknowledged_write.py`.
