# A standby is ready without its segments

- **Found by:** a model tester of upgrades.
- **Symptom:** After 10 s of store errors a standby was ready with 0 of 12 segments. After 0.2.0 it lacked the one namespace that had queries.
- **Cause:** Warming was repeated only if a peer of the same fleet was warm. Release 0.2.0 stores no list of queried namespaces.
- **Fix:** A standby repeats transient failures until the join timeout, and any other node for at least a minute, also for partition keys. Without the list, a standby loads the 32 largest namespaces.
- **Cost:** After a full restart, a namespace whose reads always fail delays readiness by a minute. Without the list, each query node of a standby reads up to 1,000 heads.
- **Test:** Those of `standby_warming.rs`.
