# Standby fleets

## Problem

Every release so far has changed the protocol between nodes, so every upgrade stopped all of them. A billion rows then take 72 to 144 s to
load, and there was no way to try a release and go back: its first node rewrote `cluster/secret`, and its first write a head.

## Options

| Option | Result |
|---|---|
| Mixed protocol versions in one cluster | Built, never used by a release, and removed. Each change of a message would need a fallback, and a test against old binaries |
| New nodes write the old format until a final step | Needs an encoder for two formats, and still a mixed protocol |
| A second fleet that only reads, and a promotion | Chosen. Nodes are stateless, so it costs only machines, for minutes |

Safety does not depend on any of this: swaps already order the commits of any two nodes. The fence stops two sets of indexers from
taking each namespace from each other, and gives the operator a moment after which the old fleet has no effect.

## Decisions

**The store refuses a standby's writes.** Reads write in six places: the secret, the repair of a head, creation markers, tombstones, the list of
namespaces to warm, and the cache of the head scan. A check in each would miss the seventh. So all components get a `Store` behind a
`WriteGate`, and only the membership has the plain one.

**A fleet has a name, and the record names the active one.** A plain flag cannot tell a promoted node that restarts from the first node of
the next standby. The name defaults to the release. The protocol version was the other candidate, but a standby of a patch release
would then have joined the active fleet as a writer. The name was first the optional value of `--standby`, which made `PAGEVEC_STANDBY=false` a standby.

**Writes do not wait for the pass over the heads.** The first design fenced all heads and then enabled writes. With the test store's 20 to 80 ms
and a busy machine, 272 namespaces take 5 to 27 s even with 32 fences at once, which would exceed the 15 s that writes may pause. Now the record is swapped first, and
each commit fences its own head before it stores anything. The pass is the same call for each name, so it needs no state to be repeated.

**The fence lists the artifacts once, not for each attempt.** A new version on a head that was rolled back with its copy would take the number that
the marker proves, and conceal the loss. But a busy committer of the old fleet replaces the copy every three round trips, so an attempt with the
checks of a normal commit, which takes four or more, would never win (calculated, not built).

**The old fleet learns of the promotion from a head.** It polls nothing, so an idle bucket costs what it did. A larger number in a head makes a node read the
record, which decides. Heads that are copied without the record therefore remain writable. A creation has no head, and costs one more GET.

## What did not work

The pass first ran 32 fences at once, and so up to 1,024 listings with the priority of queries. In one of 11 runs, on a machine with a load of about 100, 15 of 1,763
queries were refused as overloaded, and a client waited 9.3 s between two writes. The run recorded neither their times nor their messages, so the pass is only the likely cause.
With four fences at once it takes 18 to 36 s, and four runs had no failure and at most 1.9 s. That is too few to prove a fix.

Release 0.2.0 reads nothing shared when it creates a namespace, except whether `created/!complete` exists. So no stored state can fence its
creations. Such a namespace is as valid as any from before the promotion.

[The manual](../docs/upgrades.md#measurements) has the measurements.
