# An async search got 404 while its node ran

- **Found by** an independent model's test of the core.
- **Symptom.** While its node was paused for 3 s, a get, a status and a deletion got 404. Afterwards the same id got 200.
- **Cause.** Absence from the membership counted as a stop.
- **Fix.** The id has the node's address, which is called whether or not the node is a member. After a failed call, 404 needs evidence: the node is no member, and either its host refuses a connection,
  another process answers there, or it has been absent for 30 s, as for a scroll. Otherwise the request gets 503.
- **Cost.** Ids are about 30 characters longer, and have version 2. A node that vanishes with its address gives 503 for 30 s, and each later 404 takes a connection's timeout of 1.5 s.
- **Test.** `tests/reproductions/async_search_gets_404_while_its_node_runs.py`, which also kills a holder.
