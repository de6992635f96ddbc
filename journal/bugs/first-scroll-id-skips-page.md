# A repeated request for a scroll's second page skipped it

- **Found by** independent models' tests of clients, known issues and faults.
- **Symptom.** After SIGKILL of the serving node, elasticdump exported 4,000 of 5,000 lines and exited with 0. A stalled store, a 429 from the memory budget, or a retry beside a running first attempt closed the scroll with a 404.
- **Cause.** Every client sends the first id for page 2. That id advanced a position in the catalog, for scripts that never send another id.
- **Fix.** An id always gives the same page, and no page writes to the catalog or closes the scroll. The holders count the complete responses to the first id. The twelfth request gets a 400 that says to send the newest id, so such a script cannot loop forever.
- **Rejected.** Advancing when a request arrives on the connection that carried page 2: a proxy reuses that connection after its own client has left.
- **No fix of the repetition exists.** A retry after a lost response and a request for page 3 with the first id are the same bytes after the same history, so one of them must get the wrong page. A repeated page loses nothing.
- **Cost**, by design. A script that keeps the first id gets page 2 eleven times and then an error: its request cannot be told from a retry. Four of OpenSearch's REST tests page with the first id, and are now listed as differences. Page 2 takes four rounds of small calls to searchers instead of a store write. Scroll ids have version 2.
- **Test.** `first_scroll_id_skips_page.py`, `elasticdump_skips_second_page_after_sigkill.py` and `scroll_is_closed_by_stalled_uploads.py` in `tests/reproductions`; `refuses_a_client_that_keeps_the_first_id` in `crates/dunlin/tests/api/paging.rs`.
