# A restarted query got 400 for lack of memory

**Found by.** A model tester of the clients.

**Symptom.** After one damaged transfer, a lookup of 40 MB in a pool of 128 MiB was told to divide itself.

**Cause.** All attempts of a query, and both versions of a speculative one, charged one quota that never fell.

**Fix.** Each attempt releases the earlier charges. One that exceeds its quota after it began on an outdated version is repeated on the
confirmed version alone.

**Cost.** Such a query reads its records again.

**Test.** `speculation::result_that_fits_is_not_refused_for_the_records_of_an_outdated_version` in the simulation.
