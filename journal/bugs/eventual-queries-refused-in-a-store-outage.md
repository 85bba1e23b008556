# Eventual queries are refused in a store outage

- **Found by:** model testers of layouts and of the core.
- **Symptom:** Counts with a bound of 60 s got 503 from 1.1 s after the store had stopped. With a filter above 512 KiB, they read the head every time.
- **Cause:** The circuit breaker was applied before the request was parsed. Large filters took their schema from a confirmed version.
- **Fix:** The permit carries the breaker's error, which fails only a query that needs a version check, or records that no mirror has. Large filters take the schema of the recent version.
- **Cost:** In an outage, a query is parsed before it is refused.
- **Test:** `store_outage_refuses_only_the_queries_that_need_the_store`.
