# Nested terms, multi_terms, rare_terms and collapse

## Problem

Counts are exact, so one pass holds a bucket for every combination of keys. Four nested `terms` over 5 M lines have nearly one
combination per line, and exceeded the 256 MiB limit although the response has 2,500 leaves.

## Options

- Truncating each segment's list, as `shard_size` does, makes counts inexact. Not built.
- One pass per level, with the union of the selected keys as `include`. The union of 500 third-level keys covers most lines
  under each parent, so the last level could still overflow. Not built.
- **One pass per level, with the hashes of the selected key paths** (chosen). A child `terms` skips the rows of any parent that
  was not selected. The filter is on the child, so the parent's counts, order and `sum_other_doc_count` need no correction.

Four or more levels always run this way. Two or three try one pass first, so that searches which fitted keep their one round trip
and their cached results. The price is the failed attempt, in the last row of the table.

`multi_terms` is a chain of `terms` collectors whose keys are joined at the end of each segment. `rare_terms` is `terms` by ascending
count with a maximum. `collapse` keeps the best `from + size` distinct keys in each hit list. Those lists merge exactly, and the worst
hit still rules out segments. The two bounds that count rows and not keys (`estimate_worst_value`, `find_times_up_to`) are off for it.

## Measurements

Searcher CPU in milliseconds, as the range of three uncached runs. One searcher, a development build (`opt-level = 1`), and a busy
machine (load about 100 on 32 cores), so only the ratios mean much. The lines have four independent, skewed fields: 40 services,
500 hosts, 2,000 paths and 200,000 users. The first service's whole subtree of the four-level result was checked against a count in Python.

| Search | 10,000 lines | 5 M lines |
|---|---|---|
| `terms` service 10, host 10, path 5, user 5 | 11 to 13 | 1,094 to 1,990 |
| `terms` service, host | 3.7 to 4.3 | 167 to 359 |
| `multi_terms` service, host | 6.5 to 7.1 | 245 to 383 |
| `terms` user | 1.8 to 2.1 | 483 to 587 |
| `rare_terms` user | 7.0 to 7.6 | 498 to 615 |
| Newest 10 | 1.1 to 2.7 | 1.6 to 13 |
| Newest 10, collapsed by host | 2.2 to 3.6 | 3.4 to 4.0 |
| Newest 100, collapsed by service: the list never fills, so every line is read | 2.5 to 2.8 | 969 to 1,359 |
| `terms` host 10, path 5, user 5: one pass is tried first | 16 to 24 | 14,233 to 16,123 |

On 5 M lines the previous build refused the first search after 17,123 to 18,506 ms, and the last after 13,634 to 17,300 ms. It took 273 to
345 ms for service and host, 574 to 976 for user, and 2.2 to 3.8 for the newest 10. The builds ran one after the other, not alternately,
so this rules out only a large slowdown.

Of 1,500 random searches sent to OpenSearch 3.5 too, with `collapse`, four levels and both aggregations mixed in, 6 differed. All had
`-2.0|ann` against `-2|ann` in `key_as_string`, on an undeclared field with some fractions. Dunlin infers no type for such a field.
Of 2,000 more, 3 differed, all in a metric below a nested `rare_terms`. In each, OpenSearch's own `terms` gives Dunlin's value; in one, its
`rare_terms` reports a cardinality of 7 where its `terms` reports 2. The generator now avoids both cases.

## Beside OpenSearch

`time_features.py` on one hour of 2,000,000 lines, in CPU milliseconds. Each row is one change and one run, on a busy machine. The last column is from a quiet one, with all changes.

| Search | Change | Before | After | Finally; OpenSearch |
|---|---|--:|--:|--:|
| Collapse that never fills its list | Skip a row if its code has a strictly better one, and leave a group once every code has | 52 | 0.38 | 0.44; 39 |
| The same, sorted by a number | The same | 57 | 16 | 11; 34 |
| host, path, trace id | The single pass gives up at 2 MiB, not 256 | 583 | 56 | |
| | It gives up at 512 KiB; a profile showed the failed pass as the larger part | 54 | not run alone | 22; 22 |
| service, host, path, trace id | Later passes count unselected keys in one bucket | 79 | 59 | 39; 60 |
| `_analyze` of 500 messages | Serialize tokens without a JSON tree | 17 | 4.4 | 2.3; 5.5 |

Path, message, trace id and duration over 5 M lines used to be refused. They now take 5.8 s (one run).

On 20,000 lines three levels still take 4.3 ms against 1.5. Starting them breadth first would fix that, and cost two more round trips for every search with few keys.
