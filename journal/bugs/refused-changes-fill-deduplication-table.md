# One key's refused requests blocked every catalog change

Found by an independent model's test of 0.5.0 (`refused_changes_fill_deduplication_table`).

- **Symptom:** 10,000 refused creations a second made every change get 429, that key's invalidation too.
- **Cause:** all keys shared one table of 200,000 decisions.
- **Fix:** a key may hold fewer decisions than the table has free, so one with few always finds room.
- **Test:** `tenants_that_flood_the_catalog_leave_room_for_others`.
