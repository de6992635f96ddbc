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
only if none has. So the reading depends on the searched segments: over a range with only plain text, `level:error` also finds the text `level=error`.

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
and the other form needs quotes. 12 found more lines than the expression did in `message`. All were two-digit numbers, which the time field also holds.
