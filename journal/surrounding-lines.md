# Which fields identify the writer of a line

**Problem.** A line with `hostname: vm` and `host: db.internal` had none of its 20 neighbours. The page and `dunlin search` each had a copy of a rule on names: three word lists,
three ranks, and exceptions for flattened names and collectors. Over ten entries in `bugs/` each added to it, and one was a difference between the copies.

| Option | Result |
|---|---|
| Another exception by name | `host` and `hostname` are each the writer in some formats. Rejected. |
| Only the data, with no names | `level` is on every line and has few values, as a host does. One `hostname` with alternating `req.headers.host` has the same data as one `syslog_host` with alternating `meta.host`. Rejected. |
| The server chooses fields, and clients fetch lines | Both clients keep a copy of the exact comparison and of the paging. Rejected. |
| `_surrounding_lines` does all of it | Chosen. |

- A name only makes a candidate: it ends in host, pod or container. One list excludes the other party of a request, since no sample can. Beside a pod, only a plain `host` counts.
- 50 lines on each side then decide. Half of those with an equal value in another candidate must have the field, and so must half of all.
- Lines that name their writer only in other fields are not counted. Otherwise a service with `meta.host` would lose its filter beside a busier one with `hostname`.
- No rule is exact, so both clients show the fields and can change them.

**Cost.** A look-up of the line and two searches for the sample, but one round trip. A request counts once against `searches_per_second`: counting its six or more
searches would refuse every request of a key with a lower rate.
