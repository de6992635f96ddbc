# `dunlin tail` omitted matches of a mixed field

- **Found by** an independent model's test of the clients.
- **Symptom.** `NOT user_id:*` printed none of the 20 lines that `dunlin search` printed.
- **Cause.** The time range decides whether a field is mixed, and each bucket was read with a range of 5 s.
- **Fix.** A bucket is read with the poll's range and a `post_filter`.
- **Cost**, from the design: each such read visits the segments of the whole range, as each poll does.
- **Test.** `tests/reproductions/tail_omits_matches_of_mixed_field.py`.
