# Retaining and deleting objects by reference

## Pins

An export retained every object of an earlier epoch. With a new export every 10 s, a deleted row never left the bucket.

| Option | Verdict |
|---|---|
| Record the referenced ids in the job | Up to 768 log ids for each of 16 jobs do not fit into the head, and open exports of format 1 lack them |
| **Read the head that the export already stores** | No format change, and two GETs per pin and term |

That head is stored after the swap. Until it exists, the pin retains all earlier epochs and the namespace does not settle. An
export that still lacks it after 30 s is revoked. With overlapping exports, 0 of 57 objects now hold the deleted row.

## Listings

Every pass listed 32 prefixes, every 15 s. Now the leader compares the references of successive versions and deletes the
difference. Listings remain for objects that no head has referenced, since those can hold rows too.

Store requests per write, with 40 namespaces that each get one row every 30 s, over four rounds after two of warm-up, in one run each:

| | LIST | GET | Writes and deletes | Total |
|---|---|---|---|---|
| Listing in every pass | 64.1 | 40.6 | 17.0 | 121.7 |
| By reference, with [the head's copy](head-loss.md) | 0.15 | 42.0 | 20.2 | 62.3 |

The periodic listing fell outside that window, and adds a calculated 1.6 LISTs. Most of the rest is presumably the flush and the
compaction that follow each write, so a tenth of the old total needs fewer publications for a tiny log.

A term ends with a listing, so a write after a minute of silence still costs 32 LISTs. Postponing that listing through the head's
due time was considered and not built: a settled namespace could then hold deleted rows in uncommitted uploads.
