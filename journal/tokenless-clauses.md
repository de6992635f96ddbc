# Query string clauses without a token

## The problem

`user:"-"` on a text field analyzes to no token. It matched nothing, so `status:404 AND user:"-"` found nothing, and
`_delete_by_query` with `NOT user:"-"` deleted every document. Lucene drops such a clause. The differential test missed this
because its query strings were built from words.

## Options

| Option | Verdict |
|---|---|
| Replace the clause by `match_all` or `match_none`, depending on its occurrence | The old workaround, for required terms only. It cannot express `minimum_should_match`, nested groups, or `a # AND b`, where `AND` marks `a`. |
| Drop the clause in the parser | Wrong for keyword fields, and the parser has no mapping. |
| **Keep the operators until planning** | Chosen. Only a list with such a clause stays a `Query::Clauses`; the others are the same `Query::Bool` as before. |

OpenSearch keeps the clause, as one that matches nothing, on a field that is absent or numeric. The first version always dropped it on an
undeclared field. That was a regression: `status:404 AND absent:"-"` matched, and deleted, every 404.

| Source of the field's type | Verdict |
|---|---|
| The second pass for mixed fields | Rejected on paper. It merges indexes, and sees only the segments that the first pass read: none for `NOT user:"-"`. |
| The statistics pass | Rejected on paper. It runs only for scored searches, and covers only the time range. |
| **A pass over footers before the search, by index** | Chosen. It reads the time range first, and the whole index only if that has no string. |

Only a request with such a clause on an undeclared field runs the pass; others pay one traversal of the query for each index, without
allocation. Neither cost was timed. The pass [now reads live rows](bugs/tokenless-clause-is-reversed.md), in the search's snapshot.

## What the differential test found

Two new indexes hold realistic log lines, and the searches are substrings of those lines. The first implementation differed from
OpenSearch 3.5 in 36 of 12,000 searches (seed 2, five indexes of 400 documents).

| Difference | Outcome |
|---|---|
| In `a b AND user:#`, the conjunction of the dropped clause still makes `b` required | Fixed. Filtering the list before applying the operators was a wrong guess. |
| `simple_query_string` keeps `/*` with `analyze_wildcard` | Fixed. |
| `minimum_should_match` applies inside a boost, and to a lone clause after a dropped one | Fixed. |
| `1` matched a declared boolean that is `true` | Fixed. |
| `minimum_should_match` on a lone text with `AND` matches nothing in OpenSearch | Documented. Imitating it in the parser lost the matches of a keyword field, and was removed. |
| A quoted `"404"` in an undeclared field is also a word | Documented. |
| The total of a lone `exists` on text | OpenSearch is inconsistent: it reported a total of 204 and returned 351 hits. |

The generator avoids the last three.
