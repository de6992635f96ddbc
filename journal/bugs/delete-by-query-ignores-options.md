# `_delete_by_query` ignored options that narrow it

- **Found by** an independent model's test of writes (the first two), and a model's review while fixing them.
- **Symptom.** Each of these deleted more than one reading of the request allows, with a 200:

  | Request | What was ignored |
  |---|---|
  | `max_docs` or `conflicts` in both the URL and the body | The body's value |
  | `{"gte": 3, "include_lower": false}` | The flag |
  | `q` beside a `query` in the body | The body's query |
  | A URL parameter with two values | The first |
  | `default_operator=AND` or `df` beside a `query` in the body | The parameter |
  | `preference=_shards:1` | The restriction |

- **Cause.** The handler shared the search endpoints' rule that the URL overrides the body, and the range parser read the flag only for `from` and `to`.
- **Fix.** Each is a 400 that names the conflict. The range is refused in searches too, since Elasticsearch's answer depends on the order of the members.
- **Cost.** None.
- **Test.** `refuses_conflicting_options` in `crates/dunlin/tests/api/deletions.rs`.
