# A copied store id hid a reordered list

- **Found by** an independent model's test of the fix for reordered store lists.
- **Symptom.** A bucket was spread over two stores by copying it. A later start in reverse order was accepted, and served the state before the copy.
- **Cause.** Both stores kept one id, as a store that is listed twice does.
- **Fix.** Before it records a list, a node writes an object to the first of two stores with equal ids. If the second lacks it, that store gets a new id by compare-and-swap.
- **Test.** `tests/reproductions/copied_store_id_hides_reordered_list.py`.
