# A committer kept up to 16 MiB for every namespace

**Found by** a model tester of overload.

**Symptom.** After 110 namespaces had each been written and deleted, an idle node with `--memory 256MiB` had 1,565 MiB.

**Cause.** Each namespace had its own cache of recent log sections, which only that namespace's next write trimmed.

**Fix.** One cache of the same size serves all namespaces of the node. A section that it has dropped is read from the store, as before.

**Cost.** More store reads if one node commits over 8 MiB or 256 writes between a write and its first query on another node. Not measured.

**Test.** `recent_logs::tests::all_namespaces_share_one_limit`.
