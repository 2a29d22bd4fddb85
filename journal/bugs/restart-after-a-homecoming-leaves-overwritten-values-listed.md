# A depot that restarts just after a homecoming goes on listing overwritten values as superseded, and a retry writes them back

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A depot must take a homecoming's epoch without having heard that its values were overwritten, as after a restore, and restart within seconds. A retry by filter then puts old values over newer ones.

**Found by:** a model trying, on real nodes, the gaps that fixes had left. The kind and rank are model-labelled.

## How it showed

A depot was backed up. Another overwrote 50 of its values, and one more lost a race. After a homecoming it was restored, and was restarted as soon as it had that epoch.
Its list still had the 50 when the value that lost had been on it for 45 s, and a retry by filter wrote an old value back. M6 says that what a write replaced is not listed. It showed in 7 of 7 runs.

## The cause

A depot takes a value for beaten if it lacks the write that replaced it, and [takes that surplus off again](restored-depot-lists-the-wrong-values-after-a-homecoming.md) later. The note that it has a surplus was only in memory.

## The fix

The note is saved, in the file `surplus`, before the epoch is adopted, and is deleted once it has been dealt with. That costs one small file, and only at a depot that did not find just what was dropped.

The script later failed in 2 of 14 runs, for [another cause](depot-restored-after-its-word-on-a-homecoming-lists-overwritten-values.md). A pause was wrongly added to it then, and has been taken out.

## The test

`TestASurplusOutlastsARestart` in `internal/storage/store`.
`lab/bugs/testdata/restart-after-a-homecoming-leaves-overwritten-values-listed` stages it on real nodes. With `--control` there is no restart, and the 50 were gone in 15 to 17 s.
A first version killed the depot as the homecoming was drafted. In 6 of its 10 attempts the epoch kept the beaten value, so that nothing was staged. It now waits for the epoch, and 1 of 10 had to be staged again.
That later rose to 7 of 14, with this build and an earlier one, so that 2 of 5 runs staged nothing in their four attempts. A fold drops a stayer's values only beyond what the returner has seen, which it judges by the stayer of which it has seen most.
Three stayers wrote next to nothing, so that could be all. Each now writes 20 changes after the cut. All 16 runs since then were staged at the first attempt.
