# Binding a search to stored field types

## The problem

Each search inferred an undeclared field's type from the live rows in its own time range, in up to three extra passes. With the values
`"1.1"` and `"1.10"` in the last hour and a `7` before it, `term v:"1.1"` found one line over one hour and two over three. No cached partial result
can serve both readings. See [mixed-fields.md](mixed-fields.md) for that design.

## The design

`BoundRequest::new` runs once on the root, after the views arrive and before any segment is read. It gives each index a table with the stored kinds of
only those paths that the request depends on. Plans are grouped by the addresses of the interned mapping and table.

| Option | Verdict |
|---|---|
| Declare the inferred fields in a copy of the mapping | Not built. It clones a mapping of thousands of fields for each search, and a declared type hides the values that do not fit. |
| Compile against each index's whole table | Not built. Indexes that differ in one unrelated field would not share a plan, and every leaf request would carry every table. |
| **Keep only the paths that the request depends on, and join compatible tables** | Chosen. In the test with 40,000 distinct tables, `timeout` and `500` compile once, and `status:500` and `get 500` twice: once for each type of `status`. |

A search by shard has no views on its root. The root keeps each shard's first values, and sends their hash. A shard returns its own only if they differ.
The root then binds again, and repeats the search only if the binding changed. So a root's first search of an index may run twice.

## What needed care

- **Fast paths.** The old reading of mixed fields subtracted one node from another, which disables counting from postings. It was rare, but every
  numeric field now has that reading. So it is a union of leaves, of which those for strings find no column in most segments. The leaves for numbers in a text field
  would likewise have stopped a search of all fields from skipping row groups; the pruner now checks their real columns.
- **Dropped clauses.** A clause without a token is dropped only on text, which can change a query string's operators and so its time range.
  The root compares the bound range with that of its views, and takes wider views if it must.
- **Indexes without the field.** They must read `missing: "5"` and `localhost:8080` as the others do, so the request lists such fields.

## Wrong guesses

- Leaving ranges of booleans unadapted lost the quoted ones: 18 of 10,000 searches differed from OpenSearch.
- Removing the clamped reading of 32-bit floats made `NOT load:>1` delete a line with `1e39` in a declared `float`. It is now part of a deletion's one
  reading by own types, instead of a compilation of its own.
- A date field read the cursor `"20260103"` as a date but sorted that value as a string, so pages repeated. Such a cursor now has an `exact:` element.

## What it costs

A field whose first value is `"200"` sorts as text. A deletion by `NOT status:unknown` on a numeric field is refused even if a line has that word,
since nothing counts the words any more; `status.keyword` works.
With `match_fragments`, one line with a field `localhost`, even a deleted one, makes `localhost:8080` need quotes.

Searcher CPU per search, in release builds on four cores of a busy machine. Each range covers the medians of three alternating runs.
The wide searches read 2,000 indexes of one line with 23 fields, each index with a different table, which is the worst case for binding.
The new build also has other changes since 0.4.0.

| Search | 0.4.0 | Bound |
|---|--:|--:|
| An empty index | 50 to 60 µs | 41 to 51 µs |
| Wide `status:500` | 3.0 to 3.5 ms | 3.9 to 4.6 ms |
| Wide `get 500`, which binds every path | 5.9 to 6.6 ms | 10.8 to 11.7 ms |

The last took 14.0 to 15.3 ms while tables were joined in B-trees. A cache of bindings by the versions of the tables has not been tried.
