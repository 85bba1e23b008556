# An unconfirmed repetition survived the cancelled confirmed import

**Found by.** A model tester of clients.

**Symptom.** A repetition without the flag was accepted while the confirmed one was building. After the cancellation of that, 10 of 10 deleted rows returned.

**Cause.** An unpublished confirmed import counted as applied.

**Fix.** It counts only once it is published.

**Tests.** `an_unpublished_confirmed_import_confirms_no_other`.
