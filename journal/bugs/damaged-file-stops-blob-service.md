# One damaged file stopped the blob service

- **Found by** the design's own review, and reproduced by an independent model's test of the known limits.
- **Symptom.** With one truncated file the service did not start. With one removed file it aborted at the next write of that key.
- **Cause.** A key was only in its file's trailer, and skipping a file could make a fence vanish. Removing a replaced file had to succeed.
- **Fix.** A file's name has its key, or a second file if it has over 225 encoded bytes. A damaged object is listed and fails put-if-absent, its reads get 500, and a write or delete ends that. A missing file counts as removed.
- **Limit.** A damaged file still stops the start if an earlier release wrote it without a key in its name, and this one has never started on it. So does one whose key file is incomplete too: trusting an empty one made the object vanish.
- **Cost.** The first start renames every file. Earlier releases would skip those names, so `lock` is now a directory, with which they refuse to start.
- **Tests.** `damaged_file_stops_blob_service.py`, `damaged_file_of_long_key_stops_blob_service.py`, and `damaged_file_fails_only_its_key_which_still_exists` in `dunlin-blob`.
