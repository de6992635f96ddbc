# A node refused a valid certificate renewal

- **Found by** an independent model's test of the fix for expired intermediates.
- **Symptom.** With an expired cross-signed copy of the trusted root in `--tls-cert`, a node kept its expired leaf, and every handshake failed. 0.3.0 loaded the renewal.
- **Cause.** The node cannot know the clients' roots, and refused an expired issuer even if the chain in use was no better.
- **Fix.** An expired issuer is accepted if the chain in use has the same one, or an expired leaf.
- **Failed attempt,** found by an independent model's test of the first fix: it let any expired intermediate replace such a chain (`expired_intermediate_replaces_cross_signed_chain.py`).
- **Test.** `expired_issuer_copy_blocks_renewal.py`.
