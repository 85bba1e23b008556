# A damaged download of an input was published

**Found by.** A model tester of import and export, and a model tester of object stores.

**Symptom.** With one inverted bit in a download, 2 to 4 of 8 restores stored other rows than the export had. An `.npy`
input behaved alike.

**Cause.** An export's checksum was verified on one download and its rows decoded from another. Other inputs had no
check.

**Fix.** A range is downloaded until one content has arrived two times more than any other. A checksum that fails on a
single download is computed again with such reads, so an intact export is not called damaged.

**Rejected without a trial.** The ETag or the object's checksum: they cover no range, and multipart uploads and
encryption change their meaning.

**Cost.** An import from a bucket downloads twice its size, and an export's files three times instead of two.

**Test.** `damaged_downloads_are_not_published`.
