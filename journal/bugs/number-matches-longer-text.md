# One quoted number made a numeric field match `GET 404`

- **Found by** the differential test.
- **Symptom.** A search of all fields for `GET 404` found every `status: 404` once one document quoted its status. OpenSearch, and Dunlin without that document, found none.
- **Cause.** Every mixed field was read as text.
- **Fix.** A mixed field without words is numeric, as `_field_caps` lists it, and a lenient query does not match its values in a longer text. A query that is not lenient, which OpenSearch refuses, still matches them. A deletion must match under both readings. The differential test has lost its exemption, and again has one seed per index.
- **Cost.** The row pass reads the whole string column of a mixed field without words. Not timed.
- **Test.** `tests/reproductions/undeclared_dates_and_numbers_match_too_much.py`.
