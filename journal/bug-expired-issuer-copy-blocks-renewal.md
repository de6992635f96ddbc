# A node refused a valid certificate renewal

- **Found by** an independent model's test of the fix for expired intermediates.
- **Symptom.** With an expired cross-signed copy of the trusted root in `--tls-cert`, a node kept its expired leaf, and every handshake failed. 0.3.0 loaded the renewal.
- **Cause.** The node cannot know the clients' roots, and refused an expired issuer even if the chain in use was no better.
- **Fix.** The issuer is checked only while the chain in use passes the same check.
- **Test.** `expired_issuer_copy_blocks_renewal.py`.
