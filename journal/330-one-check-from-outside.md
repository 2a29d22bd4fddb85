# 330. One check from outside

**Status:** in use.

**Summary:** `lab/check` is gone. Its planted flaws were first tried on `lab/promises`, which missed eleven kinds, and now has rules for them. One command plays every scenario briefly, but CI does not yet. The fixed bugs' reproductions were run once more, found one bug back, and were deleted.

## What only the older check caught

Two programs of about 6,000 lines each judged the same promises. `lab/check` tested its rules on some eighty hand-made records, each with one flaw. By reading, those that the self-test of `lab/promises` had no like of come to 23 kinds.
Each was planted in a kept record before any rule was changed. We had expected the wider check to catch nearly all. It missed these, most of which show only for a moment under load:

| Promise | The flaw |
|---|---|
| P4 | An increment shows without one that its writer made before |
| P5 | A key that nobody wrote |
| P6 | A write that raced nothing is quarantined for a moment |
| P16, P17 | A sound write gets a 400; a sound read does |
| P19 | A status is not `current`, and yet not stale; a node that restarts out of reach calls a read fresh |
| P29 | An empty disk that is alone takes a write |
| P36 | `/v1/conflicts` differs from the documents |
| P41 | An orphan is listed for a moment |
| P78 | A write that is on its way counts as shared |

A twelfth seemed to be missed, but had been planted under the wrong number. One had no place at first, an old disk that is fresh in an epoch that its node had left, and got its rule untried. `judge_answers.go` has the rules, and `selftest_cases.go` the flaws.

As first written, the new rules were wrong in five ways, which real runs showed. They took no account of a wiped node's second start, a partial leaf's 403, a drill's 413, or the old release's 400 for lapsed values.
And after power cuts, a depot's own older value was a conflict for one read. Writes may overtake across a restart, so that is allowed just while the reader can lack one from before it. **Those five changes have had no second reader.**

The tables and the orphans moved to `e2e/cases`. `check run` is `--url`. Its story *glimpse*, and the copy of another depot's live folder, are the scenarios `glimpse` and `clones`. The first `glimpse` showed nothing, since 8,000 increments cross even a thin link at once: the flaw of P78 told us so.
Not carried over: *convoy*, which `returns`, `halves` and `outage` cover; `--heavy`, which is near `heavy`; and `--cpus`.

## Every scenario in CI

**This step was withdrawn before it had ever run there.** In 149 runs at `bbc9aaac`, four reported what look like false alarms, and `overload` failed. CI plays the default scenario, as it did before. No scenario or rule was changed.

Some promises are about time, and two scenarios flood their nodes. So each scenario has cores of its own, and `--brief` has a third of the load. No limit is eased.

One round of all 83 was played at `35c7b3ce` on three cores, most of them seven at a time, which is a fifth of the cores that CI gives each. Eight broke only the new rules above, and their records hold under the mended ones. The other 75 held.
Most take 10 to 30 s of processor time. `hundred` took 1,787 s, alone on those three. By those figures a round takes five to six minutes on 32 cores, which has not been timed. One round cannot show that none is flaky.

A file used to name the rules that open bugs break, and any breach of such a rule passed. `known.go` instead looks in the record for the bug's own history. It knows the one open bug that a scenario has met, and no round has met that since.

## The fixed bugs' reproductions

They never ran in CI, and about a third put Go files into other packages, so any refactoring could break them unseen. They were run once more at `ad775b05`, the heavy ones in their small forms where they had one.

Of 326, 320 passed, and six failed:

| Outcome | Which |
|---|---|
| **The bug was back** | [A hung disk](bugs/hung-disk-hangs-writes-status-and-metrics.md) kept `/metrics` from answering in 5 s. A scrape had grown to five calls, and each waited a second, so it answers just too late |
| Out of date | Four took their commands from the fork runbook, which now uses `carry-over`. One of those reported its bug, since it found no commands to run. `TestRunbooks/fork.md` has each case. [One more](bugs/slow-clock-mended-between-starts-shortens-a-ttl.md) no longer compiled |

Of the bugs of rank 1, five races that lost data and the join through a laggard are now the scenario `relapses`, and disks replaced in turn are `newdisks`. They were not tried on builds that have those bugs. `ad775b05` has every folder.
