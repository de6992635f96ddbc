# A mistyped query lacks the right hint

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** `level=error OR status:503` and `status:>= 500` had no hint, `level="ERROR"` got "write level:_", and the ES|QL view had none.
- **Cause.** The rule for `=` needed an empty result, and groups were read from the text whose literals were masked.
- **Fix.** The mask keeps offsets, so groups come from the query. The rule applies whenever the field exists, so pasted text such as `user=bob` still has no hint. The commands share the rules.
- **Cost.** One `_field_caps` request for a command's query with `name=value`, or for the ES|QL view with a query in the form.
- **Test.** `test_page_and_terminal_explain_a_misleading_count`.
