# CI on eight cores

`.ci/run` took 18 to 22 minutes on 32 cores and 125 GB, with all tests at once. It must also pass on 8 cores and 32 GiB.

## Costs

Single runs on 8 virtual cores, at a load average of 20 to 150 from other builds. The CPU time of one regex search varied by a factor of 1.6 there.

| Part | Core-minutes | Largest process |
|---|---|---|
| Cold build of the tests, with the examples | 90 | About 2 GB |
| Cold clippy | 12 | |
| `faults`, without the seed sweeps | 26 | 5.6 GB |
| `simulation` | 30 | 3.8 GB |
| `placement` | 10 | 4.8 GB |
| `process` | 17 | 1.5 GB |
| `scenarios` | 12 | 0.9 GB |
| `search` | 13 | 3.8 GB |
| The other Rust tests | 8 | 1.2 GB |
| ARM: cross build and emulation | 18 | |
| Promise check | 20, in 490 s | 1.5 GB |
| Python, TypeScript, MinIO and known issues | 7 | |
| `wall_clock` tests | 4, in 220 s | 0.4 GB |

All processes together had at most 12.8 GB. The sum is about 270 core-minutes, so no order of the steps takes under 30 minutes on 8 cores.

## What failed

The first run had all steps at once, and about four cores.

| Failure | Cause | Change |
|---|---|---|
| Three tests of `memory::deletes` exceeded 120 s in the import of their setup | Eight process tests shared the cores with the promise check and pytest | One test per two cores, and the promise check afterwards. With four test threads and priority over the other work, they take 42 to 73 s in all |
| The promise check: four imports of 30 rows exceeded 240 s | Recall checks have a low priority, and one took 291 s. With priority over the other work, such imports took 66 and 98 s, and the check passed | It runs alone. Beside the `wall_clock` tests and a build, two imports again took over 330 s |
| The same run: 25 violations of `snapshots` | Those imports were published after the client's timeout, so the model lacks their rows. The four ids that were looked up are in their parts | None |
| [The test of a projected cost](bugs/projected-cost-refuses-searches.md) used 1.03 cores per node, with a limit of 1 | Its regex takes 1.3 to 2.2 s per search, on each of the two nodes | The strings are shortened until the regex takes at most 1 s. The nodes then used 0.52 cores |
| The same test had 31 and 34 refusals at a load average of 20 to 35 | Probably a subquery waited over 250 ms for a CPU, which rightly lowers the budget | `wall_clock` tests run one at a time |

A lower rate of regex searches was the first idea for that test. It would offer fewer chances of a refusal, and on a slower machine the true cost of one search would still
exhaust the budget of 4 s. Without the fix of the bug, 1 s times 250 segments exceeds that budget from the second fan-out to the end of the reads, which take about 70 ms. Twelve searches would so cause
about 25 refusals, and the test allows 4. That is computed: no build without the fix was run.

## Options

| Option | Result |
|---|---|
| Tests in virtual time and ARM at nice value 19, beside the others | Chosen. No delay changes their results, and they use the cores that process tests leave idle |
| Seed sweeps only on 32 cores, and in `scripts/test-many-seeds.sh` | Chosen. The 96 seeds of the slow store alone take about 50 core-minutes. Smaller machines run 8 of those seeds, 8 of the 127 for the end of refusals, and only the default seed for overloaded replicas |
| `run_seeds` on the global rayon pool | Not tried. The nodes use that pool too, so a waiting worker could start a second runtime inside the first |
| No build of the examples | Chosen, since clippy checks them. The gain was not measured |
| Optimization level 0 for the node's crates, or `lto = "off"` | Not tried in CI. The build is a third of the cost, but slower nodes would bring the process tests closer to their timeouts |
