# A quoted `missing` gave two buckets

- **Found by** an independent model's test of queries.
- **Symptom.** `missing: "5"` gave the keys 5 and `"5"` over an index that declares a `long` and one that lacks the field.
- **Cause.** Only undeclared values counted towards a mixed field.
- **Fix.** With a quoted `missing`, the values of a declared number or boolean count too.
- **Cost.** Two more passes in that case.
- **Test.** `tests/reproductions/undeclared_dates_and_numbers_match_too_much.py`.
