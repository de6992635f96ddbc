# A character at a CRI split was corrupted

- **Found by** an independent model's test of the command line.
- **Symptom.** It became several U+FFFD, and the command blamed the file's encoding.
- **Cause.** Each part was decoded before the parts were joined.
- **Fix.** An incomplete UTF-8 character at the end of a part moves to the next part of its stream before decoding. Docker's JSON has already replaced such bytes.
- **Cost.** None known.
- **Test.** `tests/reproductions/ingest_corrupts_character_at_cri_split.py`; `moves_a_split_character_to_the_next_part_of_its_stream`.
