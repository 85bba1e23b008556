# What an erasure proof covers

[pinned-versions.md](pinned-versions.md) has the proof itself: rewrite, wait for older jobs, list, delete. It had three gaps.

## A deleted namespace had no proof

The purge and the metadata got 404, both while the objects existed and afterwards.

The head outlives its namespace, and its versions continue across a re-creation. So the proof needed no change: the committer now accepts a purge of any name
that has a head, and `GET /purge` reads that head. The snapshot of a repeated deletion is a pin, and blocks the proof like any other. A name with only an
uncommitted import used to get 409. It is now the ordinary case of `blocking_import_ids`.

| Option | Why not |
|---|---|
| Every deletion is a purge | Each would pay for two verified listings, with 32 uploads each, and an erasure certificate would need no `admin` key |
| Metadata for deleted namespaces | Clients test existence by its 404 |
| A proof for a name without a head | It would be true, but would certify a misspelled name |

## A versioned bucket got a false proof

On MinIO with Object Lock, `erased_through_version` advanced while a locked version held the vector. Only the startup log mentioned versioning.

The first plan was to reuse that startup test, which looked for a version id on a GET. These are MinIO's (2025-01-20) measured responses:

| Versioning | PUT, and GET of the object | GET after its deletion |
|---|---|---|
| Never | No header | 404 |
| Enabled | `x-amz-version-id` | 404, `x-amz-delete-marker: true` |
| Suspended | **No header** | 404, `x-amz-delete-marker: true` |

So that test missed a suspended bucket, and any bucket whose versioning was enabled after the start. The probe now uploads, deletes and reads an empty object,
at startup and after the last deletion of each purge: four requests with that for `cluster/versioned`. `object_store` drops the headers of a 404, so a wrapper of its HTTP client inspects all responses.

| Option | Why not |
|---|---|
| `GetBucketVersioning` | `object_store` lacks it, and it needs a permission on the whole bucket, whose denial says nothing |
| Delete the noncurrent versions | That needs further permissions, fails under Object Lock, and removes what the operator chose to keep |
| Refuse the purge | Its rewrite still makes the rows noncurrent, so that a lifecycle rule can expire them |

A proof that passed the probe stays when versioning is enabled later, because its objects were gone by then. Proofs of formats up to 6 had no probe, so they are discarded and repeated.
Soft deletion, replication and the versioning of GCS show in none of these responses. An operator declares them by storing the marker.

## A late upload stayed for 15 days

No protocol fences a PUT that is in flight ([bugs/upload-after-purge.md](bugs/upload-after-purge.md)), so this only shortens the time. The head records that a second listing is
due an hour after the proof, and `maintenance_due_ms` schedules it like the erasure deadline. It therefore survives restarts, and the namespace makes no request while it waits.
Only the swap that ends a term clears the record, after the garbage is deleted. A later proof replaces the time, so repeated purges share one listing.

The first version compared the clock at the last verified listing with the due time. A leader whose clock is an hour ahead of the committer's would then have counted the
proof's own listing as the second one. The leader now remembers which proof the head held when the listing began.

Delaying the proof itself by that hour would make every purge wait, and would still not cover a later upload. `upload_that_takes_effect_after_a_purge_stores_no_row` remains an expected failure.
