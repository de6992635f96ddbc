# A pending review removed a type early

- **Found by** an independent model's test of 0.5.0 (`pending_review_removes_type_early`).
- **Symptom.** A type was removed about a minute after its last row, instead of 30.
- **Cause.** A review that an earlier erasure had scheduled removed every path without a row.
- **Fix.** After a recent erasure, a review only marks such paths, and the next removes those that are still marked. So a name can now stay for up to 60 minutes.
- **Test.** `path_stays_for_a_whole_delay_after_its_last_row_whenever_a_review_was_due`.
