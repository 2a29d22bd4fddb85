# 288. A superblock that the release before refuses by name

**Status:** built.

**Summary:** Format 9's superblock has its own version byte, so that 450e2491 says `unknown format version` and does not call the folder damaged. A timeout on a crowded machine had hidden the test that showed this.

## The problem

Format 9's superblock leaves the past cuts out of its manifest. 450e2491 checks a manifest's hash before its format, so on such a folder it said
`does not match the epoch's hash. Use another copy, or take a new backup`. An operator who obeyed would give up a disk with writes that no other had.
`TestUpgradeOneDepotAtATime` showed it, in its last step.

## Options

| Option | Verdict |
|---|---|
| Put the cuts back | No. They grow by 16 MB a year, and each checkpoint writes them twice |
| A new version byte for every superblock | No. A depot could no longer go back while the swarm is on format 8 |
| A new version byte from format 9 on | Chosen. It adds no byte and no disk call, and 16 histories told the same stories with it as without |

## What else the full run showed

- **A wrong guess.** Three tests of `daemon/node` never converged, and the Close that a node writes as it stops was suspected. They had failed before any stop, at low priority and a load average over 200: one took 16 s to fetch 356 bytes.
  Side by side under the race detector, the package passed in 198 processor seconds at 8fe890bf and in 209 now, with more tests.
- **A runbook that nobody had run.** Once the new ship's had commands, they showed that a partial leaf with a budget called itself `paced` after a change of prefixes, since its greeting had put it in debt.
  So `status --wait` returned, while the new keys answered `joining`. It is now `rejoining` until it has them, and asks as soon as the budget allows.
- **A test that raced.** The fork's tests took two folds to sum a counter, which holds only if the first ballot's Close makes its cut. A delay of 40 ms failed one at 8fe890bf too, with the right value carried over. They now close by a restart.
- **Two reproductions that could not fail.** Those of open totals used 10,000 counters, which a node now closes unasked. With 4,000, a backup grows ten times over eight crashes, and 1.2 times over eight clean stops.
