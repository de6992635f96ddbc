# Grafana's logs query omits the newest lines for another time field

- **Found by** an independent model's test of the clients.
- **Symptom.** With `timestamp` as the time field, a page had 125 of the newest 500 lines. The request is derived from Grafana's source; Grafana was not run.
- **Cause.** Grafana serializes its sort keys in byte order, so `_doc` comes first. Dunlin sorts as requested.
- **Fix.** Within one sort object, `_doc` is the last key. It is unique, so a key after it had no effect. The order of an array is kept.
- **Rejected.** Moving `_doc` to the end of a sort, which would give a wrong order for a request that means it.
- **Test.** `grafana_omits_newest_lines_for_other_time_field.py`.
