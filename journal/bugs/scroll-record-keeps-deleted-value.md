# An expired scroll's record kept a deleted value

- **Found by** an independent model's test of storage.
- **Symptom.** A field value of a deleted index stayed in the bucket indefinitely.
- **Cause.** The record held the last hit of page 2, and only a request of the same key deleted an expired record.
- **Fix.** A record holds no hit. Every minute the catalog's owner deletes the records of snapshots that no searcher holds.
- **Twin.** A listing closed a live scroll and deleted its record while its holders were out of the cluster. A listing now changes nothing. Such a record does not count against the limit, and is deleted only if two consecutive sweeps find no holder.
- **Cost**, by design: one small call to a searcher for each record and minute.
- **Test.** `scroll_record_keeps_deleted_value.py` and `expired_scroll_keeps_catalog_record.py` in `tests/reproductions`; `distinguishes_a_closed_point_in_time_from_one_whose_holders_left` in `dunlin-searcher`.
