# A key was forgotten within its hour

## Symptom

A model tester of histories sent 1.1 million keyless requests within 70 s. The repetition of an earlier keyed upsert then restored
a deleted row.

## Cause

All records shared 64 archives, and the oldest was evicted whatever its age.

## Fix

Keyed records have their own archives, which only expire. While more than 232 are unexpired, new keys get 429. That is 3.8 million
keys, or 1,055 per second. The committer lowers the limit to a quarter of its memory, but not below the former 64 archives.

A new committer used to start each archive's hour again. With refusals instead of evictions, frequent restarts would have filled
the archives at any rate. So each swap stores the age that monotonic clocks have measured so far, and the next committer continues
from it.

Calculated costs at the limit: 210 MB on the committer, and 8 KB in the head. A swap that archives both kinds of records makes two
parallel PUTs.

## Test

`keyless_writes_evict_no_key` and `full_archives_refuse_only_new_keys_and_expire_across_committers`.
