# The web page hid the failure of an export

Found by an independent model's test of the web page in Chromium.

- **Symptom:** a poll hid the error, the cluster tab cancelled the export silently, and a typed query was ignored.
- **Cause:** the export shared the search's banner, abort signal and state.
- **Fix:** it has its own banner and signal, and submits a changed form first.
- **Cost (by design, not measured):** only closing or reloading the page cancels an export.
- **Tests:** tests/reproductions/web_tail_hides_export_error.py, tests/reproductions/web_cluster_tab_cancels_export_silently.py, tests/reproductions/web_export_ignores_typed_query.py
