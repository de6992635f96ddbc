# Append-only keys, and changing a key

A shipper's key is on every host, and with `write` it could erase the lines that it had sent. A tenant's limits could be changed only by replacing its key.

| Decision | Rejected alternative |
|---|---|
| `create_doc` is a new bit, which `write` implies when privileges are compared | Making `write` two bits would have taken `_bulk` away from every stored key, or needed a new record version. |
| `index` without an id counts as adding | Allowing only `create` would refuse shippers whose default action is `index`. |
| An update is a compare-and-swap | A plain write could undo a concurrent invalidation. |
| A change of limits resets the key's rate limiters | A request is charged after it is admitted. 10 kB at 1 byte/s would block the key for 3 hours after its limit was raised. |
| Privileges cannot be changed | Scrolls and points in time are authorized when they are opened, and can be renewed, so a narrowed key would keep reading. |
