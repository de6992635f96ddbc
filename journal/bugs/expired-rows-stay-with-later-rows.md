# Expired rows stayed as long as the latest row of their segment

- **Found by** two independent models' tests, of writes and of the operator's tools.
- **Symptom.** At a retention of 20 s, a punctual row stayed 573 s beside one dated 9 minutes ahead. A row dated 10 minutes ahead never expired beside one of 2099.
  After a retention was lowered, rows stayed until their merged segment's newest row expired.
- **Cause.** Only whole segments expired. A build split rows by arrival class but not by retention window, and nothing split a segment later.
- **Fix.** A build splits by window too. In a segment that still spans more than a window, the owner logs the expired rows as deleted, and then rewrites it
  (`row_expiry.rs`). That covers a lowered retention, distant timestamps and segments of earlier releases.
- **Arrival times.** A period counts from the later of timestamp and arrival, and a row stores no arrival. The head now has an upper bound of the arrival for ranges of
  sequence numbers, exact to a twentieth of their age. Windows are a fifth of the period instead of a quarter, so that the sum is a quarter. Rows of an earlier release count as
  having arrived at the upgrade, unless their segment expires first.
- **Rejected.** Expiring by timestamp alone deletes backfilled lines early. A segment for every window lets one bulk of arbitrary timestamps create thousands.
- **Cost.** Head version 4. The history has under 400 ranges of about 10 bytes after 70 days in its unit test. By design, a wide segment is rewritten up to ten times per period, and an index
  with a retention under 5 days has up to a quarter more windows.
- **Tests.** `expired_rows_stay_with_later_rows.py`, `future_row_blocks_expiry.py`, and `expiry.rs` in `dunlin-indexer`, which also checks that no row expires early.
