# Long lists in administrative requests stopped a node

- **Found by** an independent model's enlargement of requests. The figures are from a one-core searcher with a limit of 2,048 MB, on a busy machine.
- **Test.** `tests/reproductions/long_lists_stop_node.py`, and `refuses_too_many_empty_messages_but_no_text`.

| Request | Symptom | Cause | Fix |
|---|---|---|---|
| Listing 100 templates or policies with a large `_meta` | Killed at the limit; 1,639 MB | All were JSON trees at once, on the I/O thread. | One at a time, on the pool and within the memory budget: 239 MB |
| `_cat/aliases` with 3,000 patterns and 20,000 aliases | No answer in 30 s, and other searches failed | Matched on the I/O thread, without a bound | On the pool, cancellable, and at most 256 wildcards |
| `_resolve/index` with one pattern 1,000 times | 19 s, and other searches failed | The catalog bounds distinct terms, but the API matched each repeat. | Distinct terms, on the pool: 0.4 s |
| Deleting templates by 3,000 patterns | The catalog stopped for 8.6 s | No work budget | That of an index expression |
| `_delete_by_query` with 4,000 unmatched `(` before 8 MB | No answer in 30 s, and other searches failed | Each `(` scanned the rest, on the I/O thread. | One scan, on the pool |
| OTLP with 6.5 M empty attributes | 1,186 MB outside the budget | An empty message grows about 50 times when decoded. | Messages are counted first: 57 MB |

- **Cost.** Three new limits give a 400: 256 wildcards in a list of alias, setting or metric names, 2,097,152 nested OTLP messages, and the steps of a template deletion.
- **Failed attempt.** On the pool but without the limit, the alias listing delayed nobody else, and still had no answer in 30 s.
