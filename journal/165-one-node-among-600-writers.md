# One node among 600 writers

**Status:** in use, as `tideline-lab bench rig` and the tests of `lab/rig`.

**Summary:** two fixes multiplied costs, and no test or benchmark noticed, because six nodes have six writers. A rig now plays a whole day of 600 made-up writers into real stores.
CI counts its bytes, statements and allocations, and fails on both of those fixes.

## The problem

Since `349d9bb7` a counter's sum names every writer that ever added to it. And between `63debed` and `450e2491`, `BenchmarkReplayAfterASplit` went from 5.3 µs a claim to about 100.
The benchmark had few writers, and aged its swarm with two minutes of each hour. The tests of growth compare two sizes, so they miss a constant factor.

## Options

| Option | Result |
|---|---|
| Real nodes only | 60 fill a machine of 32 cores, and have a tenth of the writers |
| A real node that returns to stand-ins | A prototype did this. It needed five hooks in the replica and the relay, which a depot's program should not carry. Not kept, so the rig has no loop, link or clients |
| **Two real stores, and made-up writers** | Kept. It finds 10.1 s for a returning node, where that prototype found 10 to 15 |
| Fold each hour of the ageing | We fold six hours at a time. The sums name the same writers, for a sixth of the folds |
| Make up claims too | Their records are too intricate to imitate. Each depot makes its own in a real store in memory |
| Bound times in CI | They vary twofold with the machine. Statements, from the compiler's coverage counters, repeat to within 0.2% |

## Figures at `450e2491`

Seed 11, a day old, healed 30 minutes into an epoch. Single runs, on a shared AMD EPYC virtual machine that was busy with other work. Bytes are exact; times are processor time.

| | `freight`, full size | `scatter`, at 0.04 |
|---|--:|--:|
| A difference; for each changed field | 45.7 MB; 14.9 B | 49.7 MB; 109 B |
| Making it | 2.6 s | 2.0 s |
| Scanning for one run | 0.39 s | 0.19 s |
| Making runs, a row | 2,890 ns | 3,160 ns |
| Taking in a row of a run, with its key | 1,370 ns | 2,340 ns |
| A returning node: rebuild, sift, runs, merge | 3.1 + 0.5 + 4.9 + 1.6 = 10.1 s | 2.3 + 0.7 + 5.3 + 2.0 = 10.3 s |
| The next fold | 12.4 s | 7.9 s |
| A live change, in the codec and the store | 1.05 µs | 5.3 µs |
| One of a depot's own edits, in a batch | 41 µs | 660 µs |
| Judging a claim; folding it | 165 µs; 191 µs | 214 µs; 330 µs |

A difference on `freight` was 39 MB at ten hours old, so it does grow with age. On `scatter` a changed field cost 109 B at both 0.02 and 0.04, which would be about 1.2 GB at full size. We did not run that.
A live change costs 3.1 to 3.6 µs in a whole node, so the rig sees only a third of that path.

## Would the tests have caught them?

We recorded the costs at the older commit, and ran the test for `freight` at the newer. Two calls had to be renamed to build there.

| Recorded at | Tested at | Failures |
|---|---|---|
| the parent of `349d9bb7` | `349d9bb7` | a difference's bytes for each field, 7.42 to 13.91; its statements, 701 to 914 |
| `63debed` | `450e2491` | those, and judging a claim: 9,378 to 36,852 statements, and 5.4 to 29.1 kB allocated. Folding one: 12,961 to 41,422. Also a write, a live change and a fold, by 19 to 26% |

Judging shows as fourfold, not nineteenfold, because the phase also unpacks and stores the claims. The bound is 15%.

## What went wrong

- The first fleet gave a returning depot's running total a new tag on each hour, though it had not closed the old one. The rig's own check of the counters found that: 111 for increments of 87.
- The two tests ran side by side at first, and each counted the other's allocations.
