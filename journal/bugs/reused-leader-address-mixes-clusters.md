# Nodes served with another cluster that had taken an address

- **Found by** an independent model's test of the operator's tools. Another model's review noted that the same holds for any member's address.
- **Symptom.** A coordinator got the address of another cluster's last leader. That cluster's indexer joined it: a search returned 3 of 7 hits with status 200, and 4 of 14 acknowledged writes were lost.
- **Cause.** A call named only a host and a port, and any process with the secret answered it.
- **Fix.** An `Address` includes the node id of its process. The server sends its id in the handshake, and the client refuses any other before it sends a request.
  Every address comes from the node's own leader record or from a leader that has [proved its bucket](restored-copy-joins-source-cluster.md), so this covers all calls.
- **Cost, by design.** 8 bytes in a handshake, and up to 11 for each address in a message.
- **Test.** `tests/reproductions/reused_leader_address_mixes_clusters.py`; `call_fails_if_another_process_has_taken_the_address` in `dunlin-cluster`.
