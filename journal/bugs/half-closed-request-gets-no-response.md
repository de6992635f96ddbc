# A client that closed its sending side got no response

Found by an independent model's test of the clients.

- **Symptom:** after a request and `shutdown(SHUT_WR)`, the node closed the connection without a response.
- **Cause:** a FIN counted as a disconnection, which cancels the request.
- **Fix:** after a FIN, the node suspends the request and sends the response's constant first seven bytes one at a time. A reset cancels the request.
- **Rejected:** hyper's `half_close` alone, with which no disconnection cancels a search.
- **Cost,** by design: such a client waits 728 ms. A disconnection is noticed after a round trip and at least 2 ms, in a streamed response at its next writes,
  and not at all if no reset arrives within those 728 ms.
- **Test:** `half_closed_request_gets_no_response.py`, and `test_disconnection_ends_the_search`.
