# One definition of a complete version

**Problem.** `recover-head` checked the head by parts, pins by artifact ids, and checkpoints and older write sets not at all. Testers showed eight ways in which it
exited with 0 and left a namespace that failed later, or discarded more than it had to.

**Decision.** One listing decides everything. `StoredObjects::find_missing_key` checks the rows of the head and of each pin. Each other thing that can be
incomplete is a loss of its own, with the smallest remedy, and a run without `--accept-data-loss` names all of them. Before, it named only the first, and the flag
then also released a hold.

| Question | Options | Choice |
|---|---|---|
| A committed import lacks an object | Fall back to a version before it; cancel it | Cancel it. The fallback discards every later delete, and the files of an import still exist |
| Checkpoints | Verify each object that they name; build again | Build again. Their contents differ by step, and a recovery is rare |
| Uploads | Keep them unless a loss is suspected; cancel those with parts | The first was the plan, and is wrong: the loss of a schema extension leaves no trace |
| A snapshot lacks an object | Keep it; release it | Release it, and record it in `lost_snapshots`. A kept one fails queries and every backup, and without its manifest garbage collection too |
| An archive has records of kept and discarded versions | Store a new archive; filter at each lookup; move the kept records to the head | The head. A new artifact with the recovered version would look like a lost write if the swap failed. The next swap archives them |
| An archive is missing | Report it; fall back to an older head; refuse unknown keys | Refuse them, until the archive would have expired. A report still lets a repetition restore a deleted row, and an older head discards acknowledged writes. Keyed snapshots, exports and purges still work |

Lengths were not compared at first, because an object store publishes an object whole or not at all. [A copy of a bucket need not](bugs/recovery-accepts-a-truncated-object.md).
