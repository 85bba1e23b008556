# A failed read of Parquet or CSV cancelled the whole upload

**Found by.** A model tester of the operator's tools.

**Symptom.** After an outage of the input's bucket, the command said "nothing was imported", and its repetition reused
no part.

**Cause.** A read error was recognized by its type in the error chain. The Arrow reader keeps only its text, and the CSV
reader does not expose it.

**Fix.** The input file records that a read has failed, whichever decoder reports it. A first change that only added
local errors to the inspection of the chain had missed this.

**Cost.** None.

**Test.** `a_failed_read_is_not_invalid_input`.
