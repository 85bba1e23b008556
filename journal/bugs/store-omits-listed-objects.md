# A store's incomplete listing truncated an import and ended a purge

**Found by.** A model tester of object stores, as a lead. With its limit on file descriptors lowered, MinIO listed 0 of 20 objects with status 200.

**Symptom.** Behind a gateway that omits keys in that way, an import published one of two files, and a purge left a flushed log object.

**Cause.** One listing counted as complete, and replaced the garbage that the leader already knew.

**Fix.** The transfer commands list a directory until two consecutive listings agree. The leader deletes the garbage that it knows, whether or not it is listed.
The listing of a purge or of the erasure deadline must show an empty object that the leader has just stored in each of the 32 directories.

**Open.** With those objects, a store that omits only an uncommitted upload still ends the purge. No fix is possible: the key has a random nonce that only its dead writer knew,
so each request gets the same answer as from a bucket without the upload, where the purge must complete. The same holds for a file of an import.

**Cost.** One more listing of each directory of a transfer. 32 PUTs and their deletion for each purge and each listing at the erasure deadline.

**Test.** `one_listing_that_omits_a_directory_does_not_truncate_an_import`, `a_purge_deletes_a_flushed_log_object_that_listings_omit`,
`a_purge_waits_while_the_listings_of_a_directory_are_empty`. `a_purge_deletes_an_uncommitted_upload_that_listings_omit` and `an_import_has_the_file_that_every_listing_omits_or_fails` are expected to fail.
