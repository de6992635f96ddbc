# Choosing how a write treats its sender

rsyslog drops a batch after a 429 or a 503, and neither it nor syslog-ng reads item errors. Three modules recognized them by their headers.
A proxy that sets `User-Agent` removed that protection, and lines were lost without an error anywhere.

`WritePolicy` is now computed once per request, and the headers are only its default.

| Where the sender chooses | Outcome |
|---|---|
| A header or a URL parameter | `omelasticsearch` 8.2302 has an option for neither. |
| The API key | A node that cannot reach the catalog answers a key with 503 before it knows the key's settings, and rsyslog drops that batch. A cluster on loopback has no keys. It would also need a new stored format. |
| A path prefix, `/_rsyslog` or `/_syslog-ng` | Chosen. rsyslog appends its paths to `server`, its health check too, so the prefix is valid on every route. It is known before authentication. |

The prefix alone did not suffice: an HTTP proxy turns a closed connection into a 502, which rsyslog also drops. So with the prefix, the node sends the
real status and error, and omits the final chunk. A proxy has then already sent the headers, and can only fail the transfer too.
Without the prefix the connection is still closed, as documented in 0.4.0.

`tests/clients/test_syslog_proxy.py` runs both daemons with the manual's configuration behind such a proxy. What remains is the proxy's own 502 when
it reaches no node, which no server can prevent.

Cost: two prefix comparisons per request.
