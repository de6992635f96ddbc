# The ES|QL view discards an edited query

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** "Copy link", "Zoom out" and a change of tab restored the earlier query.
- **Cause.** `updateState` kept only the other query box, and a tab was a link that was built before the edit.
- **Fix.** Every change of state takes both boxes. "Copy link" copies the queries of the shown result, and leaves the typed text in place.
- **Cost.** None.
- **Test.** `test_keeps_an_edited_esql_query`.
