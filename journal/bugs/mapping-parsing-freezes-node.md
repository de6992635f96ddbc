# Parsing a mapping froze a node

- **Found by** an independent model's test of keys and limits.
- **Symptom.** A mapping of 4 to 5 MB blocked an I/O thread for minutes.
- **Cause.** Testing a value's type created an error, which searches the whole tree for its path. Options were removed one by one from the front of a vector. Twins, from a model's review while fixing it: such tests in `_source` filters, cursors and mapping descriptions.
- **Fix.** `Node::find_text` tests a type without an error, and the options are read in one pass. Index creation and mapping updates parse a large body on the CPU pool.
- **Cost.** None.
- **Test.** `tests/reproductions/mapping_parsing_freezes_node.py`.
