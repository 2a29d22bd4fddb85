# 183. Leads that have no reproduction

**Status:** a record. Each row should become a bug with a reproduction, or be retired.

**Summary:** these were seen once, or found by reading, while format 9 was opened. None is known to have lost a value. Two that could [have been mended](225-the-last-wrong-answers.md).

| Lead | How it was met | What to try |
|---|---|---|
| A suspension was gone after an epoch, so one restart stalled compaction | One of 35 rounds on real nodes ([182](182-hand-ins-and-seats-on-real-nodes.md)) | See whether the epoch drops the mark, in which case `members can-restart` can pass wrongly |
| Retries between two depots of `450e2491` got 503 during an upgrade | The same run (P16, P42) | Run the old release alone, to see whose fault it is |
| Batches waited over 30 s in the scenario `overload` | Twice, on crowded cores. Alone it took 16 s, and the old release 17 | Run it on a quiet machine |
| A hand-in's first write waited 21 s, and confirmations of copies 28 s | Real nodes on 256 kbit/s. The 21 s was before a depot asked all its neighbours | Answers queue behind a fetch's blocks |
| A star missed the 60 s after heavy damage | One history, on a build that no longer plays it | Fresh stars |
| The alarm for a thin uplink may fire in a slow, ordinary return | By reading `762b9595` | Watch the alarms in `bench rejoin` at full size |
| A set of `20.0` that races an increment shows the increment alone, with a conflict | Real nodes | A rule of format 9: increments add to any whole number |
| A vote that was left over from a partition turned provisional claims (P34, P53) | The scenario `hubs`, seed 2080308 ([230](230-the-check-after-homes.md)) | `docs/promises.md` allows it, and the words of P34 do not. Settle which is right |
| A folder of a homecoming that skips its epoch takes the plan for committed | By reading | It could list as lapsed what no epoch took |
| A bundle's fold gave another hash than its runs did | Once, on a test's first run, and never in 400 seeds after the first epoch had a fixed time | Another 400 seeds passed with that time varied from 1 ms to the present. The test does fail if its depots are founded at different times, as a real clock could make them. That may have been the cause |
| The simulator accepts any cut, and so missed one that left out an hour of renewals | The check from outside found it | Require that a cut has what its proposer has long held |
| The model calls a claim wrongly spent if a plain, empty patch came between it and its release | Seed 162 of `TestHistoriesWithWrongClocks` ([267](267-a-second-reading-of-the-merges-last-fixes.md)) | See whether that patch leaves any entry. If not, the model should pass over it |
