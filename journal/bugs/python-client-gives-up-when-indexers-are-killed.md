# The manual's Python settings gave up while indexers restarted

- **Found by** an independent model's test of the clients.
- **Symptom.** Pointed at indexers that restarted within 2 s, both clients raised `ConnectionError`, and 100 lines were not stored.
- **Cause.** Their 100 retries have no pause. The tests passed because a searcher behind their balancer held the request.
- **Fix.** The manual has a loop with a pause. No node can help while none accepts a connection.
- **Test.** `python_client_gives_up_when_indexers_are_killed.py`. It had a copy of the old settings; it and `tests/clients` now execute the manual's code.
