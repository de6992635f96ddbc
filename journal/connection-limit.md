# The limit of connections

## Problem

At `--max-connections` a node wrote a plain-text 503 to each new socket and closed it. So the readiness and liveness probes failed, and the kubelet would
restart a healthy node. And one tenant, or a client without credentials, could hold every connection for 620 s at a time. Other tenants must reconnect
every 10 to 20 s, so they were then locked out.

## Options

| Option | Verdict |
|---|---|
| A second port for probes | Changes the chart and every load balancer's health check, and helps no tenant. |
| A fixed limit per key | Wastes the node when one tenant has it alone, and a socket that sends nothing has no key. |
| Close the oldest connection for each new one | One tenant's overload would then break its own requests in progress, and a broken bulk has an unknown outcome. |
| Chosen: a reserve, and eviction only for a much smaller tenant | A request costs one uncontended lock of its own connection. The table is locked only when a connection opens, closes or changes its tenant. |

A connection over the limit now costs a TLS handshake, which a client could always cause below the limit. In return a TLS client gets a readable 503.

## Limits

- Connections without credentials: see journal/bugs/anonymous-bodies-block-writes.md.
- A proxy's connection counts for the tenant of its latest request.
