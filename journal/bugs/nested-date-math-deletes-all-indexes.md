# `DELETE /<<_all>>` deleted every index

- **Found by** an independent model's test of keys and limits.
- **Symptom.** The request got 200 and deleted every index of the caller, although a deletion takes no wildcard.
- **Cause.** Date math was evaluated for the check, and its result was evaluated again for the lookup.
- **Fix.** `authorize_expression` evaluates it and returns an `AuthorizedExpression`, which both the check and the lookup use. Likewise `_resolve/index`, a mapping update and an expunge now evaluate or resolve their path once. A mapping update could check the fields of one set of indexes and change another.
- **Cost.** None.
- **Test.** `tests/reproductions/nested_date_math_deletes_all_indexes.py`; `evaluates_date_math_once` in the API tests.
