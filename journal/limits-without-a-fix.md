# Faults that became assumptions

Each of these was listed as a bug. `docs/guarantees.md` now states it as an assumption or a rule for 503, and its test remains.

| Fault | Why no fix is complete |
|---|---|
| [A write whose client has left](bugs/disconnected-request-is-applied.md) is stored | The FIN can arrive just after the last check, and a proxy can hold a whole HTTP request. That execution equals one in which the client still waits. A client sends no deadline on the node's clock. |
| [Stopped clocks](bugs/stopped-clock-serves-old-state.md) serve old state | Without a clock or a message, a node cannot tell that it was paused. Only a store request in each search helps: 193 ms instead of 1.3 ms. |
| [`create` outside the id window](bugs/create-duplicates-id.md) is stored twice | An exact answer needs memory or a scan for every id, so its cost grows with the index. That is `id_window: -1`, and the default for plain indexes. |
| [Two rows of 0.1.0](bugs/delete-by-query-restores-overwrite.md) for one id | An overwrite and a duplicate `create` left the same bytes. |

On a [saturated catalog](bugs/usage-rows-lack-sizes.md), a usage table shows `-` for a size that it could not measure, and a storage quota applies late. Neither gives a wrong number, so both stay among the delays.
