# 860. Waiting less for memory in the judge

**Status:** built. It changes no verdict. The targets of 12 µs a claim, and 25 for a region's late one, are still missed.

**Summary:** one store now reproduces what a claim cost [on 600 nodes](790-shared-keys-and-claims-on-600-nodes.md). A live claim then became a seventh to a quarter cheaper, and one in a run a fifth.
The larger gain, for folds and restarts, is in [the next entry](861-saving-the-verdicts.md).

## The problem

A live claim cost 85 µs on 600 nodes, and 27 to 37 in our benchmark. That one had a disk in memory, a young snapshot, and every write in the order in which it was made.

`BenchmarkContend` has a real disk, 600 writers, a snapshot with three epochs' lost claims, and a node that hears most writers up to 1 s late and one in ten up to 10 s.
On a busy machine it took 49 µs for each of the first 200,000 claims, and 92 for the next 100,000. On a quiet one it took 38 and 52. **So about half of the difference was the workload, and half other programs' use of the memory.**

The profile was flat, and nearly all of its items were waits for memory: by our count about 75 for a claim, one after another. Late arrivals added less than we had guessed, at most a tenth.

## What was built

| | Its share of the old profile, and of the new |
|---|---|
| The docket follows 16 transactions' keys, lines and last holders side by side before it judges them (`docket/foresee.go`) | Finding a key was 7% of a live claim, and is 2%. Foreseeing costs 7% |
| The lists lie in the docket's pages, where they had a map with locks and leaves of 4 KiB (`docket/lists.go`) | Not timed alone. It is what lets all of a replay be saved |
| Only writers whose awaited change has come are looked up | 5%, and under 2% |
| A replay that has seen all notices remembers which keys' it passed by, and fetches no others | It was 6% |
| A claim that stands at once sets no verdict and reports no key, and the verdicts' table copies less | It was about 4% |
| A backlog is judged in groups of keys that its batches tie together (`replay_groups.go`) | Alone, in one pair on a busy machine: the judge took 6.1 s for 200,000 claims, and then 3.7, while the rest took 2.0 and 1.9 |

Processor µs for each claim, for the whole store, in three alternating runs on a quiet machine. Every run folded the same epoch.

| | Before | After | Target |
|---|--:|--:|--:|
| Live, up to 200,000 undecided | 45.9, 37.8, 35.6 | 33.2, 32.6, 30.1 | 12 |
| Live, from there to 300,000 | 50.5, 56.5, 52.4 | 43.0, 37.1, 38.7 | 12 |
| The tail, as runs | 27.7, 25.6, 26.5 | 20.9, 23.7, 20.4 | 12 |
| A fold, which now goes on from a save | 33.8, 34.0, 30.8 | 14.9, 15.8, 15.0 | 12 |
| A swap, for each claim since the cut | 24.3, 22.4, 20.9 | 19.3, 17.0, 18.2 | |
| A restart with no save | 28.2, 25.5, 24.1 | 17.6, 17.3, 17.4 | |
| A lone depot's late claim, with a run and its syncs for each 30 | 175, 181, 170 | 169, 171, 155 | |

A region's late claim (`BenchmarkRacingClaims`) took 75 µs before and 62 after, in single runs on a busy machine, whose other figures varied by a third.

## What failed

| | |
|---|---|
| Foreseeing whole pages that are about to be copied, and the writers' last leaves; a hash of the transaction in each seat | The judge took 1.9 times the rest of the store, where it had taken 1.75. Taken out |
| The filter of keys, at first | It gained nothing: a hold's own deadline came before anything watched its key. Such a notice is now kept |
| Comparing builds on different cores of a busy machine | One build varied by a half. Only the judge's ratio to the rest of the same profile was of use |

## What stands in the way

- The store outside the judge is over a third of a live claim, which is the whole target.
- Each frame's fork copies about 35 pages and their tables, a tenth of a live claim. Judging in place with a log to undo would save that, but clients' writes need the old replay meanwhile. Not built.
- A claim takes 700 to 900 bytes, so an epoch's do not fit the budget. With millions undecided, looking up the release that a claim follows is a sixth of its cost, much of that in reading files.
- A swap must judge the claims since the cut again. An epoch puts its own claims first, so the old verdicts on later ones need not hold.
- **`internal/crdt` grew by about 700 lines.** We found nothing there that the flat judge had replaced and left.
- [A lease that is abandoned](bugs/unreleased-lease-ousts-every-later-hold.md) still ousts later holds. The cure is a new verdict that ends a hold by a clock which never saw it, and a hold must never end early.
