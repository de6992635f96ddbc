# Numbers and booleans that are sent both quoted and plain

## The problem

nginx quotes its numbers, and other services do not. Each value of an undeclared field kept its JSON type, so `200` and `"200"` were
two buckets, `"9"` sorted above `1000`, `0.25` missed `"0.250"`, and `""` was the slowest request. All four came from other
projects' bug reports. Elasticsearch coerces the strings if a number arrived first.

## Options

Only the last was built; the others failed on paper.

| Option | Verdict |
|---|---|
| Every string that spells a number is one | Gives new wrong answers in fields of strings: versions `1.10` and `1.1` share a bucket, `01234` loses its zero, and keys change type. |
| Only canonical spellings are numbers | Misses `"0.250"`, and still changes the keys and the order of fields of strings. |
| Each segment decides by its own columns | A result would change when nginx's segment merges with another service's. |
| Merge the buckets at the root | Works for `terms` only. Sorts, `composite` and `cardinality` have discarded values by then, and a row with both spellings counts twice. |
| A pass that lists the kinds of values before each search | Right, but it adds a round to every `terms` panel. |
| **Report the kinds during the search, and repeat it if a field is mixed** | Chosen. |

`"0.250"` beside `0.25` and `"1.10"` beside `"1.1"` differ only in whether the field has a plain number, so no rule on single values
serves both. Segments report kinds from their footers, for the paths whose reading could change. That reads no chunk, and is cached with
the segment's result. A search on a mixed field takes two passes, each with its own cache entries. Neither cost was timed.

## What it gives up

- At first, footers alone decided, so deleted rows and skipped segments changed results, and patterns of fields were not inspected.
  See [the fix](bugs/mixed-field-depends-on-segments.md).
- A sign is not part of a token, so rows with `-5` are subtracted from the token matches of `5`. A row whose array has both `-5` and the
  text `error 5` was at first lost with them. Now a row is subtracted only if none of its other strings has the token.

## Large fractions

`9007199254740993.5` has no float, and the nearest one has another integer part, so a `long` field missed it. Storing the number
in two columns would count it twice. It is now stored as its integer part, which is less than 1 away, and the source keeps its text.
As a `double` it can then round to the other neighbour. Segments of format version 1 keep the float.

## Bare NaN

Responses embed sources as bytes, in hits, gets, updates and filters. Accepting `NaN` in the validator would need a rewrite in each of
them, on the fetch path. Quoting it once at the API costs one substring search per line, and nothing after it changes. `null` would
have lost the difference between `NaN` and `-Infinity`.

C's `printf` writes `nan` and `inf`, which also occur in `tenant` and `info`, so the search includes the next delimiter. On one 270-byte line
(the minimum of 200 runs on a busy machine), two `memmem` searches for Python's words alone took 36 ns. For all words `AhoCorasick` took 109 ns,
its packed searcher 51 ns, and the packed searcher with no pattern below 4 bytes 36 ns (chosen).
