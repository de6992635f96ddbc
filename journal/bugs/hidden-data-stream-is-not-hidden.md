# A template's `data_stream.hidden` was ignored

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** The template got 200, and a wildcard `_delete_by_query` emptied the stream.
- **Cause.** Every member of `data_stream` was dropped.
- **Fix.** `hidden: true` sets `index.hidden`. An unknown member, and a `timestamp_field` other than `@timestamp`, are refused.
- **Cost.** A template that an earlier release stored must be put again, and its existing streams need `index.hidden`.
- **Test.** `tests/reproductions/hidden_data_stream_is_not_hidden.py`; `hides_data_streams_by_template` in the API tests.
