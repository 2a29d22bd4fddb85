# 631. Format 11, for fixes that had changed a released format

**Status:** built.

Commit `78a62f51` mended 157 bugs while format 10 and protocol 11 were still open to change. Both were then released as they had been at `507aa630`. The fixes that changed a fold or a verdict now belong to format 11, and a test holds format 10 to the released code.

## How it was known

That commit had rewritten 22 lines of `folds.10.golden` whose tales had not changed. But a golden fold cannot say whether the writer or the fold changed, and only the second splits a swarm.
So each release now plays tales and saves the changes that it made, and the other folds and judges those same changes (`lab/sim/chronicle_test.go`, which is compiled into both).

| | Tales that differ |
|---|--:|
| Before, on this tree's changes | 181 of 1,703 |
| Before, on the release's changes | 179 of 1,697 |
| After, each way | none of about 1,700 |

Some of the 181 differed only in a retraction that names no listed value, which is harmless, and which the test now leaves out. Three tales in four are drawn to be full of retries, so real swarms would have met it less often. A swarm with no retry, discard or lost batch would not have met it at all, and the tests on real nodes, which have none, passed throughout.

## The options

| Option | For | Against |
|---|---|---|
| Move each fix to the writer | No new format | Most are about what a fold keeps, which no writer can decide |
| Take them out, and keep a patch | No new format | It reopens the bugs that they mend, of which some lose data or keep erased names. The model would have to go back too |
| **Open format 11** | Nothing reopens, and later fixes have somewhere to go | One more conversion. A leaf that is left behind gets no updates after it |

The twelve rules are named in `internal/crdt/rules.go`. Changes that only alter what a writer records stay in format 10, since the test shows that the release folds those entries alike.

## What else had changed

These were found by reading the commit. No test had failed for them.

| Change | What it did beside the release | Now |
|---|---|---|
| Heartbeats and a leaf's pulses ended with the clock's leaps | Its decoder refuses trailing bytes, and closes the link, for as long as a node has a leap | Only in protocol 12 |
| A lapsed value's mark for pooled increments was followed by a time | It would take the mark for the name of a counter | Only in format 11 |
| The file `time` had two more numbers for each leap, under the same version | Each release took the other's file for damaged, and forgot its grace | A flag says when they follow |
| The file `keys-from` had a new version | `verify` refused the release's folders, and an upgraded node took its disk for new | The old version, with the new fields after the old |

A zone's marks of removals, a search's number in a superseded value, and a feed's dates are ignored by the release, and stay as they are.

## What is not covered

The tales have no leaves, no homecoming's dropped values and no doubted epochs. The commit changed nothing there but the leaf's Touch, which was gated by reading.
