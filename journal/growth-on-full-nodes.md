# Growth on full nodes

The index should grow from 640 to 194 bytes of memory per row without refusing a write. **That is not shown.** Commit `4a0d2e8d` has four changes with their journal files, and the next commit undoes it:
the simulation and the tests of faults have not run on it.

| Change | Evidence |
|---|---|
| A flush starts at a sixth of the real log limit. It started at 1/18 of a node's memory, and full nodes refuse writes at 1/12 | Its test fails without it |
| Codes narrow once one shard nearly fills its node, before a second replica is dropped | Likewise |
| The first query of a snapshot reuses the loaded top layers | Likewise. Whether that explains 9.9 s at 250 million rows is unknown |
| Ended candidates release their pages, and fewer large replacements run at once | 186 loads instead of 272 at 62% of the capacity. No test of its own |
