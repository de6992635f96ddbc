# The speed of ES|QL

## The problem

No command measured ES|QL's targets. The new `compare --esql` showed extraction at 0.18 to 0.24 times ClickHouse (target 2), and plain queries at up to 2.6 times the cost of `_search` (target 1.2).

An extraction took 570 to 880 ns per row, against ClickHouse's 120 to 215. It rebuilt every message piece by piece, allocated each message and each output, and ran the later functions once per row.
The pattern itself was under a tenth of `DISSECT`'s profile.

## Changes

| Cause | Change | Cost |
|---|---|---|
| Rows that cannot match were rebuilt | A template that lacks one of the pattern's required literals matches in no row. A literal of one byte may also be in a variable. | Each template is tested in each row group. |
| `DISSECT` ran on every row | If no delimiter can overlap a variable, the template is split once. An output is then a constant, or is built once per variable. | 8 bytes per variable and output |
| An output was a cell per row | Outputs are dictionary-encoded, so later functions run per distinct value. | A batch is a whole row group, so a scan of over 32 columns keeps the old path. |
| An unanchored expression was tried at every byte | A search tries only the starts within reach of a required literal. Pipelines gain too. | Two tests of the step limit needed a text that has the literal, or a pattern without one. |
| The test for single values made every filter inexact | An index or stored counts of the column prove it, so counts use those. | |

Whether a delimiter can overlap a variable is decided from the bytes that the row group's variables have, not from the tokenizer's rules. By those, a Hebrew word may contain a quotation mark.

## Measurements

`compare --esql` on 3 M lines of the reference corpus, with 500,000 rows in each query's range and 3 server cores. The machine had a load of 55 to 100, and the builds had no link-time optimization.
Each column is one run, within which the engines alternated. The counts of all groups agreed. [The manual](../docs/performance.md#esql) has the current figures.

| | Before | After |
|---|--:|--:|
| `DISSECT`, times ClickHouse | 0.18 | 1.85 |
| `GROK` with a literal | 0.22 | 2.34 |
| `GROK` of an address anywhere | 0.24 | 0.80 |
| A filtered count, times the cost of `_search` | 1.75 | 1.28 |
| Errors by minute | 1.68 | 1.30 |
| The newest 100 errors | 2.63 | 2.33 |

The first four changes were measured together. The test of one byte in variables was measured by itself, twice and alternately: the address went from 201 and 195 ms to 150 and 147.
Not interning an output of one variable took `DISSECT` from 55 and 52 ms to 46 and 43.

A later run with link-time optimization gave 1.64, 2.72 and 0.92 for the extractions, so ratios vary by about 15% between runs.

Patterns needed no change. The query of `dunlin patterns` took 1.0 s over 50 M rows on 4 cores that other work shared, at 47 ns of CPU per row. By extrapolation, 100 M rows take 0.6 s on 8 idle cores. That size did not fit the machine's free memory.

## What failed

Selecting candidates without branches, finding the entries with a byte by a vector scan, and prefetching variables gave 1.03, 0.95 and 1.06 times the rate in three alternating rounds. That is within the noise, so they were dropped.

## Not built

- **Caching a match by the character classes of the variables.** It would serve `GROK` as splitting serves `DISSECT`. An address pattern has five classes of digits, so by estimate most rows would miss.
  That query is now 30% backtracking matcher and 30% rebuilding.
- **Rows from columns.** ES|QL rebuilds each source, parses it and formats the cells, where `_search` stops at the source.
- **A cache of plans.** About 0.1 ms per query is spread over parsing, binding and the check of schemas, which is the whole gap of the cheapest queries.
