# A request that TCP delivered late replaced later acknowledged changes

## Problem

A client closes a silent connection after 4 s and repeats its call on a new one. The kernel keeps retransmitting the closed socket's bytes with
exponential backoff, and the server accepted them for 120 s. An independent model's audit showed two losses, each in 3 of 3 runs:

- An unchanged policy (200) and the deletion of a missing template (404) were applied again 5 to 6 s after later changes. The catalog recorded a request's id only if it changed something.
- Writes that had got 503 replaced newer documents 5 to 28 s later. A batch's timeout counted from its arrival.

The simulation missed both. A blocked link delivered its bytes as soon as it was restored, so before any newer connection, and the checker allowed a failed write at any later time.

## Options

| Option | Result |
|---|---|
| `SO_LINGER` 0 | Passed both scripts in the audit (2 of 2). A proxy that holds bytes defeats it, and with deadlines it adds nothing. Not used. |
| A deadline in wall time | Not built: one wrong clock would stop every write. |
| The receiver's time from the handshake only | Not built: with the assumed 10% of drift, the error grows without bound on a busy connection. |
| Dropping every handler at its deadline | Not built. The translated deadline is 9% early, which would cut a search before it returns its partial result. |
| **The receiver's time from its latest frame** | Chosen. |

## Design

- A server adds its monotonic time to the handshake and to the `Clock` frame, which it already sent at most every 250 ms. A request's deadline is that reading plus the caller's time since
  its arrival, divided by 1.1. Delay in either direction only makes it earlier.
- After an idle minute that discount is 5.5 s, so a short call can expire falsely. The `Expired` reply carries a new reading, and the client sends the request again.
- Handlers that wait before they change state check the deadline under the lock that orders the change.
- An owner extended a batch's deadline by its own progress, up to 300 s, although its sender might be cut off and have answered 503. The sender's
  progress requests now carry the only extensions.
- A sender that is in doubt waits for the deadline before it answers 503. So a request that follows a 503 is ordered after the failed one, with no further wait.
- The catalog records every decision for 33 s. The ring of 8,192 ids wrapped within 30 s above 273 changes a second, and opening a scroll is a change. Only a refusal's kind is stored.

## Cost

8 bytes per request and per `Clock` frame, one clock reading per call on each side, one round trip for a short call on a long idle connection, and one small catalog entry per refused or unchanged request.
The catalog answers 429 above 200,000 changes in 33 s.

## Tests

The simulation's `PacketLoss` fault and `LateRequest` check, with the removed rules `request-deadline` and `unchanged-request`. The fault test's `drop-packets`.
`delayed_request_starts_only_before_its_deadline` in `dunlin-cluster`, and the tests in the catalog's `deduplication.rs`.
