# A small node could not restore its own export

**Found by.** A model tester of import and export.

**Symptom.** With `--request-memory 128MiB` the import got 400, and with `--max-body-size 16MiB` 413.

**Cause.** The command made parts of up to 64 MiB, whatever the node accepted.

**Fix.** `POST /imports` returns the size that the node always accepts, and the command divides parts to fit. It never
exceeds 36 MiB, which fits any node with default settings.

**Rejected without a trial.** Dividing a part after its refusal, because part indexes are consecutive and later ones are
already in transfer.

**Cost.** More parts for rows with many attributes.

**Test.** `parts_fit_the_limits_of_the_node`.
