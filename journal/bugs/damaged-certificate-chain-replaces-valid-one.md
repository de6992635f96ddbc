# A damaged certificate chain replaced a valid one

Found by an independent model's test of the operator's tools.

- **Symptom:** a renewed chain whose second certificate lacked a line was loaded, and OpenSSL clients failed their handshakes.
- **Cause:** rustls parses only the first certificate.
- **Fix:** the others are parsed too, and a failure keeps the previous chain.
- **Rejected:** the parser of end-entity certificates, which refuses version 1 roots that valid chains may include.
- **Test:** tests/reproductions/damaged_certificate_chain_replaces_valid_one.py
