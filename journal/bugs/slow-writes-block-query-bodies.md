# Slow uploads of writes blocked queries

**Found by** a model tester of [the fix for steady uploads](steady-uploads-count-as-stalled.md), which had caused it.

**Symptom.** While 1,500 clients each sent a write of 100 KB at 2 KB/s, a search of 17 KB took 35 s.

**Cause.** Bodies of over 16 KiB shared 1,024 permits, which steady uploads keep.

**Fix.** Queries have their own permits, so only 1,024 slow uploads of queries can delay one. **Cost.** Up to 128 MiB more of the memory beside `--memory`.

**Test.** `test_slow_writes_that_hold_every_permit_do_not_block_a_query`.
