# Matching at punctuation

## Problem

The standard analyzer keeps `java.io.IOException`, `api.example.com` and `blk_123` as one token each, so a search missed lines that grep finds.
An unquoted `10.0.0.1:8080` was read as a field and a value. The fix had to work on stored segments, within twice the cost of a word search.

## Options

| Option | Outcome |
|---|---|
| Another analyzer | Not built: segments store token boundaries, so old data would not match. |
| Rewrite to `*word*` | Not built: it has no boundaries, does not span tokens, and lowercases a copy of every dictionary. |
| A phrase whose first token may be a suffix, and whose last a prefix, at punctuation | Chosen. It uses the template alignment of phrases. Only the first token needs a dictionary scan, which runs last and compares three bytes at 64 positions a step. |

`name:value` is ambiguous (`localhost:8080`, `Pool.java:42`). The first version used the inspection pass of tokenless clauses. That would add a round
to every `level:error`, and fail a partial search, so it was removed. Segments now report whether they have the field, as for mixed fields, and the root searches again
only if none has. So the reading depends on the documents in the time range: over a range with only plain text, `level:error` also finds the text `level=error`.

## CPU

`measure_search CORPUS z`, release build, microseconds, three runs on a machine at a load of 37 to 65 with 32 cores. "Explorer" is 100 hits and a
histogram by level, in all fields.

| Search | 2 x 500,000 lines: tokens | fragment | 50 x 100 lines: tokens | fragment |
|---|---|---|---|---|
| Explorer, `timeout` | 875, 669, 1,010 | 1,373, 1,125, 1,609 | 501, 404, 591 | 514, 569, 596 |
| Explorer, absent word | 594, 667, 710 | 1,068, 966, 1,143 | 547, 511, 448 | 414, 346, 454 |
| Explorer, absent `IP:port` | 11, 11, 12 | 704, 1,061, 1,164 | 338, 414, 443 | 279, 414, 295 |
| Explorer, trace id | 31, 51, 36 | 1,129, 772, 776 | 474, 314, 322 | 430, 335, 362 |
| Count, `message:timeout` | 92, 64, 65 | 296, 387, 297 | 113, 113, 81 | 82, 105, 84 |

In the explorer every fragment costs at most 1.8 word searches. Two misses remain:

- A bare count in one field costs 3 to 7 times a word's. A word without a digit never reads the variables, but a fragment may be in one (`log4j.Logger`).
- An identifier loses its filter, which holds whole tokens. It costs as much as a word, and 15 to 100 times an exact look-up. With a cold cache it also reads more
  bytes, which was not measured. Adding the parts of tokens to the filter would fix that for new segments, at a cost to ingest.

Comparing a letter in place of the middle byte took the trace id from 1,691 (one run) to the figures above, since variables are mostly digits.

## Check against a regular expression

Of 1,000 random unquoted fragments of 5,000 generated lines, 4 found too few lines: in `1168?a` and `7582?a=b`, `?` was a wildcard. A term with both `?` and `=` is now text,
and the other form is [read both ways](bugs/fragments-miss-lines.md). 12 found more lines than the expression did in `message`. All were two-digit numbers, which the time field also holds.

## Part sketches

Both misses had one cause: a fragment *may* be inside a longer token, although it almost never is.

| Option | Outcome |
|---|---|
| Every part of a token in the filter | Not built. It does nothing for stored data or for words, and the fraction of a second in `00.123456Z` would add a key per line. |
| An in-memory index of parts | Not built: its size follows the data. |
| A sketch per column of the *kinds* of parts, at most 512 bytes | Chosen. Parts with a digit are classed by length, and the others hashed. It is small enough for the footer, and cheap enough to derive from old segments. |
| Parts of 12 bytes or more in the filter | Added too. Otherwise one `req_<trace id>` in a group would make every trace id a candidate there. |

The sketch also keeps the most units of a token for each class. Without that, any address would seem to contain `10.0.3.17`. docs/segment-format.md has the layout.

Microseconds on 4 x 500,000 lines, in two runs at a load of 90: a trace id takes 12 and 17 as a fragment against 14 and 14 as a token, a count 49 and 81 against 48 and 74, and an absent
`IP:port` 16 and 23 against 10 and 13. Through HTTP, on 2,000,000 lines that 0.2.0 wrote, a trace id went from 6.8 to 0.84 ms and a count from 1.75 to 0.56 ms (one run each).

On those old segments, a searcher's first fragment still reads the searched columns, and an id whose length occurs inside tokens is scanned for. The cost to ingest was not measured alone.

**What went wrong.** The first version kept a 24-byte cell for every column of every group. With 20,000 fields, 100 hits then took 89 ms instead of 6.6, probably because the footer no
longer fitted the reader cache. Only sketches that are not empty are kept now. A later run on a busy machine took 27 ms, so some of the difference is unexplained.

Words in plain dictionaries now use the fragments' single caseless scan, in place of four passes and a copy. The gain was within the noise (6.7 ms, then 6.8 and 5.9); it stays because it is one scan to maintain.
