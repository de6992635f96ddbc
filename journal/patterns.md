# Patterns from stored templates

`CATEGORIZE` rebuilt and split every message, at about 0.55 s per million rows, although a segment stores each message as a template and its variables.

## Decisions

None of the rejected options was built, so they have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a category depends on | Only the template, so it uses the analyzer's tokens | Its own tokenizer, by which two messages of one template could differ |
| How ES\|QL avoids rows | Rows with equal codes in one time slice form a class. Its first and last rows stand for it, with its size as a weight. | Lowering to `terms`, which needs filters and `FIRST` lowered too, and helps only one key |
| How a template is read | From a sample entry | Writing `0` for each variable, which moves token boundaries after a split word or an escape character |
| Ties of `FIRST` | The least value. So every row of a class's first millisecond is decoded. | Any row, which depends on how rows are split into segments |
| `significant_terms`, `auto_date_histogram` | Passes on the root, before the search and on its snapshot | A second search in the API layer, which reads another snapshot |
| Buckets such as `7d` | Collected by day and merged on the root | A fixed interval with an offset, which can be an hour off after a change of the zone's offset |
| Value scripts | The evaluator of `bucket_script` | The expressions of ES\|QL, whose null compares differently from a gap's NaN |

## Measurement

500,000 lines of the reference corpus, with one indexer, one searcher and the client on 2 cores of a busy machine. The query is `STATS COUNT(*) WHERE level != "xN" BY CATEGORIZE(message)`,
with a new `N` each time, so no result is cached. The two builds ran one after the other, not alternately.

| Build | `took` of four requests, ms | Categories |
|---|---|---|
| Before, release profile | 318, 276, 286, 294 | 363 |
| After, dev profile | 31, 17, 15, 14 | 362 |

The count differs because the definition changed. The likely cause is the new rule for hexadecimal words; that was not checked.
The target of 1 s for 100 M rows on 8 cores was not measured, nor were a release build, `FIRST` or `categorize_text`.

## Costs and limits

- A sum, an average or a percentile beside `CATEGORIZE` still decodes every row. So does a row group in which the field has an array.
- Each template is categorized again in each row group, and the variables are loaded for its sample.
- A `STATS` by one field runs twice above 2,048 groups, unless its `LIMIT` follows no sort, or a sort by `COUNT(*)` or the key.
