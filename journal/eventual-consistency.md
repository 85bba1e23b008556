# Reusing a version check

## Problem

Queries share a version check only within one namespace and 8 ms. With 200 namespaces it took 2.06 GETs per search, also when the client asked for `eventual`.

## Options

Options without figures were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| Reuse the newest head that the node has seen | Each new version would make queries wait for its log objects |
| **Reuse the loaded version, with the start time of its check** | No query waits, and a slow load cannot extend the bound |
| Let the committer push each version | A lost message needs the same bound, and idle namespaces would cost messages |
| Check again only after the bound | At 50 ms per check and 10 s, 0.5% of the queries would wait: half of a p99 |
| **Check in the background from 80% of the bound on** | Up to 25% more checks under steady traffic, and none without traffic |

The age is the larger of the monotonic and the wall-clock difference. Linux stops `CLOCK_MONOTONIC` during a suspension, and a jump of the wall clock only causes a check.

## What is never reused

- A missing namespace, so that the first query after a creation finds it.
- The name of a snapshot. Its release is an admin's decision to stop reads, and the name can be taken again.
- A version whose objects are collected: the bound can exceed `--gc-grace`. The query then runs as a strong one.

Publications and namespace deletions are announced to all query nodes, which then check. So a stale version rarely needs retired segments.

A purge does not shorten the bound. It proves what the bucket holds, and waiting 60 s for nodes that may not exist would delay every proof.
