# A store's incomplete listing truncated an import and ended a purge

**Found by.** A model tester of object stores, as a lead. With its limit on file descriptors lowered, MinIO listed 0 of 20 objects with status 200.

**Symptom.** Behind a gateway that omits keys in that way, an import published one of two files, and a purge left a flushed log object.

**Cause.** One listing counted as complete, and replaced the garbage that the leader already knew.

**Fix.** The transfer commands list a directory until two consecutive listings agree. The leader deletes the garbage that it knows, whether or not it is listed.

**Open.** Only a listing finds an uncommitted upload, or the garbage of an earlier leader. If every listing omits an object, no request reveals it, and the
same holds for a file of an import. Requiring each listing to show all referenced objects was not built: one lost object would then stop all erasure.

**Cost.** One more listing of each directory of a transfer.

**Test.** `one_listing_that_omits_a_directory_does_not_truncate_an_import`, `a_purge_deletes_a_flushed_log_object_that_listings_omit`.
`a_purge_deletes_an_uncommitted_upload_that_listings_omit` is expected to fail.
