# A chain with an expired intermediate certificate replaced a valid one

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** The node reloaded the chain, and every client's handshake failed.
- **Cause.** `check_validity_period` checked only the first certificate.
- **Fix.** If the file has intermediates with the name of its issuer, one of them must be valid.
- **Failed attempt.** The first fix ignored a valid root beside its expired cross-signed copy, and refused the renewal (`expired_cross_signed_root_blocks_renewal.py`).
- **Limit.** Certificates above the issuer are not checked: clients ignore an expired cross-signed root, and the node does not know their roots.
- **Test.** `expired_intermediate_replaces_valid_chain.py`.
