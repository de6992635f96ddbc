# Leads from the tests of storage and of the operator's tools

Two independent models' tests left these suspicions untried.

| Lead | Result |
|---|---|
| Frequent restarts delay expiry | Occurred: [fixed](bugs/frequent-restarts-delay-expiry.md) |
| The blob service loses objects with the power | Its [system calls](blob-service-power-loss.md) are in a safe order. No power was cut. |
| A wrong store clock and a later wrong node clock expire rows | Does not occur now: `wrong_store_time_and_a_later_wrong_wall_clock_expire_nothing` |
| A wrong slot in a listing gives an empty log | Does not occur now: `wrong_listing_never_gives_an_empty_log` |
| A damaged segment keeps a deleted index in its bundle | Does not occur now: `erases_a_deleted_index_beside_a_damaged_segment_that_stays_restorable` |
| Stored item errors keep ids | Does not occur now: `erases_the_id_in_an_item_error_and_still_recognizes_its_batch` |
| A reordered `--store` list opens empty | Does not occur now: `reordered_store_list_drops_log.py` |
| An older catalog passes `verify` | Does not occur now: `older_catalog_head_passes_verify.py` |
| `verify` skips sequence continuity and catalog entries | By reading: it shares `decode_records` with the takeover, and decodes every entry |
| An expunge skips its second round if its client leaves | With a client that left after 20 ms, the deleted row was still removed (one run, without a concurrent merge). The promise starts when a request returns, and a repeated one runs both rounds. |
| A corrupt head stops every log sweep | Intended, since that head may name any stream |
| A searcher outlives a restore; `/_autoscaling` fails in an election; the chart; credential refresh | Not tried again. They now have `surviving_searcher_serves_old_bucket.py`, `rolling_update_fails_autoscaling_request.py`, `test_helm_chart.py` and a unit test. |
| Ejection; a wait for the catalog is missing from the search metrics | Not tried |
| A kept-alive connection gets 400 on its session token after a log is given up | Does not occur: its node restarts, which closes it. In three runs, none of 572 searches got a 400, also with `--max-connection-age-seconds=600` and with a restarted coordinator. |
| The health is red while one data prefix stalls | Occurred only with a takeover: [fixed](bugs/slow-data-prefix-blocks-takeover.md) |
| A resumed indexer accepts two old copies of three stores | Occurred: [fixed](bugs/paused-indexer-uses-two-old-copies.md) |
| A reset of `index.retention` shortens a stream of 0.3.0 whose template has since changed | Occurred: [fixed for changes after the upgrade](bugs/retention-reset-depends-on-present-template.md) |
| Recorded runs had two reads of deleted `usage/final/` objects | By reading: a former collector's background deletion can fall between its successor's listing and read. It deletes only what the ledger holds, the reader skips a missing object, and a swap of an older ledger fails, so no count is lost. |
| A searcher lists an outdated copy of a store | Occurred: [fixed](bugs/searcher-accepts-outdated-store-copy.md) |
| A truncated blob file of `usage/final/` or of a generation | Occurred: [fixed](bugs/truncated-file-stops-usage-collection.md) |
| A page of 4 zero bytes hides its mirror | Does not occur now. With 11 such pages of the catalog, the cluster became green, and `verify` named each. |
| `verify` passes when every head copy is damaged | Does not occur now. It failed, and named all 8. |
| `DELETE /_dangling` accepts a tenant's key, or an existing index | Keys with `read`, `write`, `admin` or `all` on every index got 403. An existing index's UUID got 400, and its document stayed. |

## Leads on lost data, run again

| Lead | Result on real processes |
|---|---|
| `_aliases` with only a missing alias, or no action | 404 and 400 |
| `_delete_by_query` with two `max_docs`, with `include_lower`, or with a negated text on numbers | 400, and nothing was deleted |
| A delete phase without `min_age` after a cold phase at 90 days; then without that phase, or the policy | 90 days; then no expiry |
| `PUT /_data_stream/logs-*/_lifecycle` skips a stream that a write created | It got the 400 days |
| A kill of the node that updates a key leaves the update half applied | Of ten kills after 0 to 300 ms, seven keys were listed as changed and had expired, and three were unchanged and valid |
