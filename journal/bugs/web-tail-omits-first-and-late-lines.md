# The live tail omitted its first matches, and late lines, without a mark

- **Symptom.** If the first matches were 300 lines of one bulk, 100 were listed. A line that was older than every listed one never appeared. Neither had a mark.
- **Cause.** A mark stood only between two listed lines. The list counted as reaching the oldest match only if its length equalled the total, which any gap made false.
- **Fix.** The page records whether the list reaches the oldest match. If so, an older line reloads it. If not, a last mark counts the unlisted lines.
- **Test.** `test_tail_lists_or_marks_its_first_and_late_lines`.
