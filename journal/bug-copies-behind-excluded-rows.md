# Copies just behind the excluded rows are missed (open)

**Found by.** A model tester of the fixes to search. `fb4cb34` raised the same alarm for one of three seeds.

**Symptom.** With 5,000 copies among 6,000 rows, `exclusion_query_recall` is 0.82 to 0.93. The check publishes an extra effort of 16 and the alarm `low_exclusion_recall`.

**Cause.** The alarm is right. Up to a tenth of the queries that exclude their 200 nearest rows miss all the copies, and return rows whose cosine distance is 0.01 to 0.02 larger.
That also happens with identical copies, and when every code is scanned. The suspected cause is that underestimates of other rows put the bound in front of the one estimate that all copies share.

**Failed attempt.** Resuming the search if a whole block lies between the bound and the last exact distance changed no recall.

**Test.** `copies_just_behind_the_excluded_rows_are_found` is expected to fail, with recalls of 0.91 to 0.94.
