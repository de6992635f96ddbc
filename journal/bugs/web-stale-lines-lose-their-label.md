# Stale lines lose their label

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** An error replaced the label, and a later success cleared the banner above stale lines. The age did not advance, and `+` failed with 503.
- **Cause.** Labels and messages shared one slot, which every search wrote. The look-up behind `+` did not allow stale results.
- **Fix.** `banner.js` keeps a label for the lines and one for the fields, which only their replacement changes. The age advances each second. `+` searches as the page does.
- **Cost.** None.
- **Test.** `test_stale_lines_keep_their_label_and_age`, `test_page_and_terminal_offer_stale_results`.
