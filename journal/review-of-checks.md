# Review of the loosened checks and of the manual's contradictions

A model that wrote none of the code read each check that had changed after a failing run, and compared each pair of conflicting statements with 84df67a0.
Real processes ran on 2 cores of a machine with a load average over 100.

## Checks

| Check | Finding | Now |
|---|---|---|
| `overloaded_wide_index_keeps_answering_and_refuses_the_excess` | Looser. edac4369 accepted the node's limit as a root's refusal, but a leaf's refusal had the same text. | **Restored.** A leaf's refusal names itself, and the test rejects it. |
| `store-slow` | Stricter for errors (none, where a third could fail), but any number of stale results counted as successes. | **Restored.** No request may fail, and over two thirds must be fresh, as in 0.5.0. 60 of 60 seeds pass. |
| `test_simulate.py` adjusts OpenSearch's result | It applies to one document, `{"f.g": 1}`, under three processors, where Dunlin [differs by design](dotted-keys-in-pipelines.md). The expected value is exact, and comes from OpenSearch's own result. | As strict |
| `selects_the_largest_of_many_groups_in_one_search` (a92478da) | `wait_for_writes` turns off hedges, which usage counts as searches by its definition. The rows and the count of exactly one search are unchanged. The flag's other effect, no search by shard, needs an index with several shards. | As strict |
| `surge --tls` | It had no test. | `tls_option_sends_the_load_over_https_with_a_new_key` uses a mock server. One `smoke` run with real nodes had no failed or wrong answer. |
| The surge's cold start | Its p99 starts at 50 s. The benchmark's definition allows 60 s, and 15 s only with `--sparse`, which is kept. Failed searches count from the start. | As the definition |
| The simulator checks stale sessions per index | Looser than P4, because the product is. | A known issue, with `stale_result_has_one_state_for_all_indexes_of_a_shard` |
| `commit-uploads-fail` checks points in time from 60 s | `points_in_time_open_30_seconds_after_commit_uploads_begin_to_fail` checks 30 s on 40 seeds. | As strict |
| Scripts that asserted Dunlin's own answer, or ran `retire` first | Each is an expected failure again: `excluded_alias_and_keyword_differ_from_opensearch`, `word_boundaries_differ_from_opensearch` and `move_without_a_retirement_loses_no_write`. | Restored earlier |
| Counts by minute and offloading | The differential test fails unless it has used every `Shortcut`, these two included. | As strict. No test has them across a takeover. |
| Seven bugs were listed as assumptions | Those of rsyslog, elasticdump, `dunlin ingest` and 0.1.0 left the guarantees. All seven are known issues. | Restored |

Not changed: catalog relays are tested only in `dunlin-catalog`, with lost relays, and no fault run has the 193 searchers that they need. The clients and stores that the manual marks as not run were not run.

### Deleted scripts

29 scripts had been deleted since 0.5.0. Each ran once, unchanged, on 84df67a0.

| Scripts | Result | Now |
|---|---|---|
| `async_result_keeps_aggregated_value` | **Failed.** It was deleted when its fix was undone. | Restored as an expected failure |
| 12 of overloads, stalls, hung uploads, stale results and a replaced indexer | Passed, in 7 to 160 s each | Restored with `# Runs: only when named`. Their Rust replacements use mocks and virtual time, so these are the only checks of those fixes on real processes. CI never ran them. |
| 16 of the web page, `dunlin tail`, ES\|QL, phrases and dates | Passed | Left deleted. Their commits added browser, API or unit tests of the same cases, which CI runs. |

## Contradictions

| Statements | Finding | Result |
|---|---|---|
| An item error is never temporary; a pipeline need not exist yet | A 429 for the whole bulk would let one misconfigured index block every other index of a shared shipper, and differ from OpenSearch. Not attempted. | The promise stays. Known issue: `missing_pipeline_gives_item_errors` |
| An invalidation is answered once every node refuses the key; a grace period | The default of 0 keeps the promise. Otherwise the answer would have to wait for the longest period of any node, which the catalog does not know. | Known issue: `invalidated_key_works_in_grace_period` |
| A rolling update fails no request; async searches end with their node | Their state would have to move in the drain, which is no small change. | Known issue: `async_search_is_lost_with_its_node` |
| After a stall, no request precedes the check of the leader record; only writes wait | Holding the reads failed [all 340 searches on a slow store](slow-store.md). No response is used before the check. | Known issue: `guarded_backend_sends_no_read_after_a_stall_before_its_check` |
| A session never goes backward; two stale indexes differ in age | No index goes backward, but one result can mix two states of a shard. | Known issue, as above |
| A bulk gets 503 within 9 s; 26 s; 429 | In an outage, bulks got 503 after 8.5 s, or 429 after 4 to 8 s if nothing was sent. If only uploads of over 500 KB hang, a bulk of 1.6 MB had **no response in 120 s**. | The manual names both statuses. Known issue: `hung_large_uploads_delay_503` |
| A malformed date bound is a 400; in `q` it matches nothing | Three such bounds got 400, and none with `lenient`. | Fixed earlier. Types that change are known issues. |
| A failover fails no request; a zone's loss does. The design load; the measured one | The targets stay, and each miss is a known issue. | The architecture links to them |
| 0.5.0 fixed slow failover and moves on lossy links; both are still listed | It fixed them for an indexer with spare CPU, and below 15% of loss. | The changelog says so |
| P8; `NoGarbage` failed once | [No bound was broken](bugs/idle-cluster-keeps-creating-garbage.md), and `garbage-meets-its-bound` checks that bound. | No contradiction |

## A known issue that no longer reproduces

"Concurrent creations can pass `max_indexes`" was out of date: the catalog [checks it in the creating transaction](stale-catalog-entries.md). 16 concurrent creations on two nodes left 2 indexes under a limit of 2,
and five rounds of 32 left 3 under a limit of 3.
