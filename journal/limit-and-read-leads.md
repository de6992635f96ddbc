# Leads on limits and reads that did not occur

An independent model's tests of fc6d7ea left leads without a script. These runs were on a busy 32-core machine, with one-core searchers and a limit of 2,048 MB for each node.

## Seeded enlargement

`tests/reproductions/enlarged_requests_stop_nodes.py` derives 1,258 enlargements from the table of endpoints, and CI sends 400 of them. On fc6d7ea the 199th, a long `missing` value of a sort, kills the searcher.
With `--count 0`, seeds 1 and 2 passed on ee368c4 and seed 3 on a later build, in about 8 minutes each and with a peak of 865 MB.
It enlarges one part of one request against little stored state, so it misses [the cases that need both](bugs/long-lists-stop-node.md). Its scroll and point in time ids are invalid.

## Tried

| Lead | Result |
|---|---|
| CPU use after `timeout=1s`: a 4,000-word phrase on a 1 M-word document, its highlighting, 62 nested `terms` with `top_hits` | 503 within 1.1 s, and no CPU time a second later. On fc6d7ea only the highlighting continued, in one of two runs, so these inputs may be weaker than the lead's. |
| `date_histogram` with a zone and `200000d`, on 50,000 rows | 200 in 0.4 s |
| Searches hang on a slow data prefix that they do not need | Each of 8 prefixes was slow in turn while a cold searcher got 48 searches of 12 one-segment indexes. Each index was delayed by exactly one prefix. |
| `_field_caps` of many indexes of one template | `many_indexes_of_large_template.py` passed with 40,000 indexes in 139 s, at a peak of 443 MB. All 898 requests of the other tenant succeeded. |
| `"retention": null` is refused | It restores the default. |
| A search that outlasts fresh segments restarts repeatedly | 60 wildcards on 1 M rows took 14 s on an idle index, and 15 and 22 s with 500 new lines every 0.2 s, without a restart. The lead's search took 94 s, and the code still allows six restarts before it takes a committed view. |
| A handed-over scroll is lost in a tier of over 64 searchers | 90 scrolls were opened on 4 searchers. Two drained, 90 joined and the other two drained. All 270 later pages were correct. |
| Quotas at midnight | With libfaketime, three nodes accepted a refused key again within 0.3 s after 00:00 UTC. `today.lines` and `total.lines` were exact, and the quota applied again. |
| Malformed peer messages | Each role got 75,000 requests with random bodies for methods 0 to 1,499, and 300 connections with random frames. No node panicked or exceeded 47 MB. Random bytes rarely decode, so this hardly tests the handlers. |

The last four ran once each, with the default memory limit. The leads on OTLP bodies and unmatched parentheses [were bugs](bugs/long-lists-stop-node.md), as was [an overload of cold searches](bugs/cold-search-overload-times-out.md).

## Open

`search_all_fields` of `memory_exceeds_limit.py` got 503 in two runs at a load average of about 80. The response was not recorded, and two later runs got the documented 400.

## The REST suite on several shards

CI runs it on one shard, so that ties have one order. On 73b8b87 it also passed with `--shards 5`. With every index forced onto 4 of those shards, 468 tests passed in each of two runs.
Three failed on the number in `_shards`, and the other differences were the documented refusal of `routing`.
