# `dunlin scale` failed for a node that had recovered

Found by an independent model's test of the operator's tools.

- **Symptom:** after a node of `dunlin dev` failed to start four times and then started, every `dunlin scale` exited with 1.
- **Cause:** the count of failed starts was reset only at the node's next exit.
- **Fix:** it is reset when the node is ready.
- **Test:** tests/reproductions/scale_fails_after_node_has_recovered.py
