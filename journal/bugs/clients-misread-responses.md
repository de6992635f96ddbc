# Four small differences of the clients

Found by an independent model's test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| `GET /` lacked members that the Java client's source requires. The client was not run. | Dunlin has neither value. | Constant `build_date` and `lucene_version` |
| `--since 09:30:00` meant 9.5 hours. | The duration parser accepts that form. | It is refused. |
| `--csv` printed a string with a lone surrogate as JSON. | A strict decoder | It becomes U+FFFD. |
| A response that a proxy truncated ended `dunlin search`. | Parsing was outside the retry loop. | Incomplete JSON is retried. |

- **Cost:** none known.
- **Test:** tests/reproductions/clients_misread_responses.py
