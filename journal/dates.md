# Distant years and fractions of a millisecond

Nothing here was timed: the machine was busy with compilers. The choices rest on correctness.

## Years 0001 and 9999

Go's zero time in `@timestamp` was refused, and `9999-12-31` in another field was no date, so `gt 2030` missed it. A timestamp was 64 bits of
nanoseconds, which end in 1677 and 2262.

| Option | Verdict |
|---|---|
| Saturate | Keeps the line, but sorts, buckets and prints it as 1677, and cannot tell 0001 from 1601. |
| 128 bits | Exact, but changes the log, manifests, footers, generated ids and the time column, and widens the hottest comparison. |
| Saturate, and read the true value from the stored text | No format change, but rows would no longer be sorted by time, on which ranges, histograms and early termination rely. |
| Nanoseconds in the middle of the range, milliseconds at its ends | Chosen. |

The years up to 9999 need 2.4e14 values, which are 2.8 days of nanoseconds. The encoding is monotonic, so segments, merges, views and caches are
unchanged, and only the conversions to and from the calendar know about it. `_source` still reads the value as plain nanoseconds: old segments
reproduce their text, and a distant date matches no style and is stored as a string.

The cost: a row that 0.1.0 stored with a `@timestamp` on 1677-09-21 or from 2262-04-09 to 2262-04-11 is now searched as a more distant date.
Every 64-bit value was in use, so no monotonic encoding avoids that. The changelog has the upgrade step.

Retention needed no change. It counts from the later of timestamp and arrival, so a year 0001 line expires with its neighbours. Future rows get
segments of their own, so a year 9999 line is kept and retains no other.

One surprise: jiff's instants end at 9999-12-30T22:00Z, a day before the usual value for "never". Such dates are computed 400 years earlier, where
the calendar is the same.

## Bounds finer than the field

Bounds were compared in nanoseconds in every field, so `gte …05.001999Z` missed `…05.001Z`. OpenSearch truncates both the value and the bound in a `date`
field, dynamic ones included. Widening the bound to its whole millisecond is equivalent, and costs nothing per row.

A comparison of 644 searches with OpenSearch 3.5 (dynamic, `date` and `date_nanos`; every operator; years 1 to 9999) then found the opposite bug: in a
`date_nanos` field, `gt …05.001Z` skipped the rest of that millisecond. The widening had been in the literal, and now belongs to the field.
Two differences are deliberate, both on `date_nanos`: OpenSearch's `date_range` counted 0 below every bound, even for earlier values, and
its default format prints only milliseconds.

## Order within a millisecond

Grafana sorts by `@timestamp` and `_doc`, which gave arrival order within a millisecond, while `@timestamp` alone gave time order. To sort by
nanoseconds, the cursor `[milliseconds, _doc]` must determine them.

| Option | Verdict |
|---|---|
| Fractional milliseconds | A double resolves 244 ns today, and clients expect an integer. |
| Pack the fraction into the `_doc` number | Needs 73 bits. JavaScript keeps 53, and dropping bits of the sequence number makes rows collide. |
| Look up the cursor's row | One more search for each page, and it repeats or skips rows once that row is deleted. |
| The string `nanoseconds:doc`, only if the fraction is not 0 | Chosen: exact and stateless. Lines in whole milliseconds keep their numbers. |

## Spellings

`+00:00Z` is accepted and `+01:00Z` refused, since it contradicts itself. Times without a year, with a two-digit year or with only a zone abbreviation
stay errors. An epoch number in the year 9999's milliseconds used to be microseconds of 1978, which no logger sends.
