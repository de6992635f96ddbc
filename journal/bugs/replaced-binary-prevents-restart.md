# A node could not restart after its binary was replaced

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** After a restore, every node exited instead of restarting with empty caches.
- **Cause.** Linux appends `(deleted)` to the path of a replaced executable.
- **Fix.** The path is read at the start. Twin: `dunlin dev`, which restarts nodes.
- **Test.** `replaced_binary_prevents_restart.py`. No cost.
