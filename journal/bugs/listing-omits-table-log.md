# One incomplete listing made an import publish removed rows

**Found by.** A model tester of upgrades.

**Symptom.** A gateway omitted the keys of a log from one listing. The command imported a file that Delta Lake had removed, or that Spark had not committed.

**Cause.** Only the listing of the data files was confirmed.

**Fix.** Each search for a log uses the union of two listings, and a second listing confirms that a named object is absent.

**Cost.** Twice as many listings for logs.

**Test.** `no_single_listing_hides_the_log_of_an_input`.
