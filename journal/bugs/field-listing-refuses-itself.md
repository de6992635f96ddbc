# A listing of fields got 429 for its own searches

- **Found by** CI: after a burst, `_field_caps` on 70 indexes got 429 for 120 s, although no other request was in progress.
- **Cause.** `_field_caps`, `_mapping` and `GET INDEX` send up to 32 searches at once, and failed if one was refused. An overloaded searcher with one core admits as few as 4.
  Each refusal prolongs the overload, so a client that retried every 0.1 s was refused for ever.
- **Fix.** A refused search is repeated while none of its request's others is in progress. Only a second refusal fails the request.
- **Cost.** In an overload, such a request sends each search up to twice.
- **Elsewhere.** No other request needs several concurrent searches to succeed. `_msearch` reports a refusal for each search.
- **Tests.** `searches_of_one_request_do_not_refuse_each_other`, and `test_concurrent_requests_stay_within_the_limit[field_capabilities]`, which failed 3 of 3 times beside builds without the fix.
