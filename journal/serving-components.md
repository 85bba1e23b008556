# Splitting the serving components out of `Node`

## Problem

At release 0.1.0, `Node` had 91 methods in 18 files, and 17 files formed one import cycle. `Segments` was RPC client, RPC server, placement and
cache policy at once, and called `Node` through a stored closure, which a task that never ended had to drop. `Namespace` had the fields of five
subsystems, so it imported each of them, and each imported it. No part could be constructed without the rest.

The goal was a structure that is easier to change, with the same behavior. No option below was timed.

## Where per-namespace state lives

| Option | Verdict |
|---|---|
| One struct with a field per subsystem | The old design, and the cause of the cycle. An indexer in another crate cannot add a field. |
| A map from name to state in each component | Not built. A namespace closes only when nothing uses it, and then all of its state must go together: the head copy's writer relies on the cached head. Separate maps need a closing protocol, and one lock each per query. |
| **`Namespace::get_state::<T>()`, keyed by a type of the component** | Chosen. One reference count still decides when a namespace closes. The cost is a walk of a lock-free list of about ten entries, and that the struct no longer shows what it holds. |

## How the segment cache learns of a new manifest

The snapshot cache sends `RunSetChange` on a channel. A receiving task alone would make the change asynchronous, with two consequences: a joining
node could list its active namespaces before the one that it has just opened is among them, and become ready cold; and the coordinator's own first
subquery on a new run would cause a needless head read. So the segment cache also drains the channel before those two decisions.

In the other direction, the segment cache asks for a refresh through the one-method trait `RunSetSource`. The snapshot cache holds only the
channel's sender, so there is no reference cycle, and the segment tests need no head or manifest.

## What stayed

Head transitions (`write/operation.rs`) did not move to `pagevec-catalog`. They merge schemas and validate declarations, and the catalog is generic
over the schema so that it does not depend on `pagevec-index`.

## One change of behavior

Searches and lookups now share `speculate_read`. A lookup whose cached version turns out to be stale is abandoned at once, as a search was.
Before, it ran to its end first.
