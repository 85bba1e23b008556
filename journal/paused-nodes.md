# A proof waits for paused nodes

## Problem

A paused node holds rows and half-sent uploads. Its heartbeat expires like that of a killed one, so the proof of a purge went ahead, and was false once the node resumed.
That held for [the own fleet](bugs/upload-after-purge.md) and for [a superseded one](bugs/stopped-superseded-indexer-is-not-noticed.md).

## Options

| Option | Result |
|---|---|
| Keep an expired heartbeat, and take its disappearance for a return | Not built. It only repairs a false proof, and the old fleet deletes such heartbeats itself |
| A lease without which a node starts no upload | Not built. It stops neither a half-sent upload nor a node of an earlier release |
| Wait for every node that has not provably ended | Not built. Each lost machine would block all purges until an operator intervenes |
| **Wait for every process that provably exists** | Chosen |

## Decisions

- **The kernel tells a paused process from an ended one.** It accepts the connection, and nothing answers the TLS handshake. That needs no cooperation, so it covers earlier releases.
- **The prober holds its connection.** Each one stays in the listen backlog of the paused process, and a full backlog looks like a lost machine. The backlog is now 4,096 instead of 128, which the reconnections of 40 peers could fill.
- **A connection that ends without a response shows no process.** The proxy of a service mesh accepts connections for a lost machine, and closes them later. The first version would have taken that for a new pause in every attempt, and never made a proof.
- **Every node confirms before the listing, not only the indexers.** A query node first learns the version, and then completes the commit, the log upload or the import part that it had begun.
- **Replies name the expired nodes,** because an indexer that started later has never seen their heartbeats. For the same reason a standby watches the active fleet.
- **An unreachable node of another fleet is probed every 20 s.** Any other result counts as a return, and leads to another listing.

## Cost

Each listing that an erasure relies on makes one call to every node, and takes 8 s longer if one of the last 256 expired nodes is on a lost machine. A paused process blocks all proofs until it resumes or ends.
An indexer of a standby makes one LIST in 20 s.

## What remains

A frozen or cut-off machine looks lost, and the store can apply a request after its sender has given up. A node is also unknown if it has expired before any running node has seen it.
The listing after an hour covers those, and `upload_that_takes_effect_after_a_purge_stores_no_row` remains an expected failure, with a frozen machine.

A model tester showed that [a rolling restart](bugs/rolling-restart-forgets-a-paused-node.md) during the pause sufficed for that, so the expired nodes are now passed on when a node joins.
It also showed that a silent listener on the port of an expired node blocks all proofs. That has an expected failure, and `GET /purge` names the node in `blocking_nodes`.
[One failed probe](bugs/failed-probe-permits-a-proof.md) no longer counts as a lost machine of the own fleet.
