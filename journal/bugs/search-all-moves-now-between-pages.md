# An export moved `now` between its pages

- **Found by** an independent model's test of the clients.
- **Symptom.** With `@timestamp:[now-1m TO now]` in the query text, `dunlin search --all` omitted matches, printed later lines, and exited with 0. The web page's export did the same.
- **Cause.** The server resolves `now` for each request, also in a point in time, as Elasticsearch does.
- **Fix.** A `date_range` aggregation returns the server's `now`, and later requests send it as the `now` of `query_string`. `dunlin tail` keeps a moving `now`.
- **Rejected.** Replacing the word in the client, since `message:now` is text. The client's clock, which may differ. A time in the point in time's id, which changes after a loss.
- **Cost.** One more aggregation, which the command sends in [a separate request](search-with-now-fails-on-mapping.md). An older server refuses the parameter, so with it the command fails if the query has the word `now` and needs several requests.
- **Test.** `tests/reproductions/search_all_moves_now_between_pages.py` and `tests/reproductions/web_export_moves_now_of_query_text.py`.
