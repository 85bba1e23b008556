# Forwarded writes exhausted the committer, and large ones never committed

**Found by** model testers of overload.

**Symptoms.** 48 writes of 30 MB through 12 nodes took a committer with `--memory 256MiB` to 2,819 MiB. Beside 1,800 small writes per second, a write of
30,000 rows ended with `outcome_unknown` after 30 s.

**Causes.** The committer received and decoded a call before it reserved memory. And over 1,024 requests committed during each transfer, so the head no
longer had all receipts since the write's base version.

**Fix.** A node has at most 1 MiB of writes in its calls. It announces any other write, and the committer reserves memory and then fetches it. Meanwhile
the committer advances the base with each head that lacks the request's receipt, as it does for queued requests. A write that waits for memory gets the same.

| Rejected option | Reason |
|---|---|
| A call that reserves, and a second with the write | It needs a lease with renewals, so it is only the fallback |
| No base for a first attempt | A delayed first attempt could commit after its repetition |

**Cost.** Two calls in protocol 5, and one more round trip between nodes. The reservation now covers the transfer, so slow links make other large writes wait
or get 429 sooner. A committer that cannot call the sender [leases the memory](unreachable-sender-has-no-memory-limit.md) instead.

**Tests.** `forwarded_writes` in `pagevec-node/tests/faults`.
