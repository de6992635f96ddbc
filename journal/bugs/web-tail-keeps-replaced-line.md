# The web page's live tail kept an overwritten line

- **Found by** a model's review of the fix for late lines.
- **Symptom.** Below the 100 newest lines, an overwritten line kept its old text. By the code, a late line was also missed beside a deletion, or in the list's oldest millisecond.
- **Cause.** A poll compared only the counts of whole milliseconds.
- **Fix.** It compares the ids, versions and sort values of the older lines. The comparison of sort values could not read a `_doc` value with nanoseconds, which also left a partial result's lines unordered within a millisecond.
- **Cost**, from the design: a tail of 100 or more lines makes a second search in each poll, for up to 1,000 hits without their sources.
- **Test.** `web_tail_keeps_replaced_line.py`.
