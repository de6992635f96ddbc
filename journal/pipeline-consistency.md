# Applying the current pipeline to every write

A pipeline may redact. So once a change is acknowledged, no node may log a line with the old one. Nodes cache catalog entries for any length of time,
and a write without a pipeline must neither slow down nor depend on the catalog.

## Which pipelines an index has

The two names are a rule of the mapping. Shards already log a mapping change before it is acknowledged, and refuse batches that were validated under another. A batch now also carries
a hash of the names. That needs one appended enum variant, and no new format version.

A write goes to the router as before. If an index has pipelines that its items have not passed, the router returns all unsent items, and the API processes them.
Resolving the indexes in the API first would have cost every write a second cache look-up per index, and every alias a second read of shard 0.
A callback in the router would have had to change targets, ids and authorization between its rounds.

A shard's check alone is not enough: no shard sees a dropped or failed line. A node with an old entry would drop lines forever after the pipeline was removed. So the API reads
the settings from shard 0 before it runs anything.

## What a pipeline contains

| Option | Outcome |
|---|---|
| Put the definitions, or a revision, in each index's mapping | One change of a shared pipeline would be delivered to every index. `?pipeline=` and templated names need another way anyway. |
| A lease, as for API keys | Each `PUT` would wait 5 s, which is 17 minutes for 200 pipelines, and redaction would depend on clocks. |
| A confirmed read of a generation for each write that has a pipeline | Chosen. It is what a write through an alias already costs. Concurrent writes share one read. |

Only the last was built. A node holds the JSON of all pipelines and compiles each at its first use, so a run needs no I/O.

## Where text could pass a redaction

| Path | Decision |
|---|---|
| The `doc` of an update, which Elasticsearch does not process | It is processed. A plain run would fail on missing fields, and a `set` of a default would overwrite the stored value, so a processor skips a field that the update lacks. |
| rsyslog's invalid lines, which are stored as text in `message` | Processing that wrapper defeats `remove: password`. Dropping the line hides the loss. Storing only the error lost text under pipelines that redact nothing. So a raw tab, the usual cause, is escaped and the line is processed; for the rest, `removal.rs` decides [what may be kept](write-outcomes.md). Skipping just the failed processor was rejected: a `gsub` that fails on an object would pass its secret. A line that becomes invalid after its pipelines is wrapped as processed. |
| The batch of a node with an old entry | The shard refused its lines, but logged the batch's payload whole. The first test under load missed that, since its busy nodes had learned of each change before it was acknowledged. With an idle node it found the token in one log object. The shard now erases those lines from the payload. |
| A repeated key | Its values are merged, so the processor sees all. |
| `ignore_failure` on a `gsub` that reaches the step limit | A limit's error cannot be caught. |
| Error messages, which in OpenSearch quote the value, and `on_failure` stores | They quote only the pipeline's own text. `_simulate?verbose` shows the values. |
| A key with periods | Not matched, as in Elasticsearch, since pipelines rely on that. The manual shows `dot_expander`. |

Pipelines belong to cluster administrators. A key's index patterns could have selected pipeline names too, but a tenant with `logs*` could then replace a shared `logs@custom`.

## Differences from OpenSearch 3.5

The first comparison differed in 50 documents. Those left on purpose are defects there: with `timezone`, `date` discards the offset in the text,
`csv` does not trim the end of the last cell, and one Firefox version ends with a period.

## Cost

Without a pipeline, five alternating rounds of 600,000 access lines gave 181,000 to 194,000 lines per CPU-second, and 0.4.0 gave 183,000 to 190,000. A bulk took 59 ms in both.

With grok, date and convert, the first run had three rounds of 200,000 lines: 5.6 to 11.6 times OpenSearch's lines per CPU-second, and 3.9 to 4.6 times with a final `drop`.
The profile was flat. Matching took 10% and escaping JSON 5%. Most of the rest was storing a document that parsing had made larger.
After a vectorized escaper and a word-sized tag for values, a second run gave 7.2 to 8.5 and 3.6 to 4.1 times. The machine was busier then, so it shows no gain from those two changes.

Not measured: the latency that the confirmed read adds on a store with cloud latency.
