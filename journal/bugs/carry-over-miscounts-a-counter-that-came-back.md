# With --base, carry-over adds half of a forked side's increments to a counter, if they sum to nothing across some epochs

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. With an exact --base, a counter that the forked side took from 34 down by 5 and, three epochs later, up by 5 is carried over as +5, so it reads 39 with nothing listed.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: BK8, "The increments are added, once" (docs/runbooks/fork.md#2-carry-its-writes-over); N1.
What a user does: yard/1 has 34 free slots. During a fork, the forked side takes five (-5). Three epochs later it gives them
  back (+5). The kept side leaves the counter alone, so both sides read 34. The operator follows docs/runbooks/fork.md, with an exact --base.
Expected: 34.
Got: `incremented yard/1 {"free":5}`, and 39 for good. Nothing is listed.

## The cause

internal/cli/fork/sums.go, sums.blameSides. Its isAsItWas takes a counter whose whole value equals the base's for one whose folded sum has
  not changed. But the sum has taken in the -5, while the +5 is still a total of its own. counter.go, addedBeyond, then counts only the +5.
  The same test lets a forked side's delete or removal take a counter to which the kept side has added +2 and -2.
Shown in 4 runs of 4. With --control the forked side gives back only four, and the counter rightly reads 33.

## The fix

A sum counts as unchanged only if, without the side's own open totals, the counter has the base's value and no more increments than the base's. A later run with `--base` also takes down the listing of a counter to which the forked side added nothing.

## The test

`TestIncrementsThatCancelOutAreStillWrites` in `internal/cli`.
`lab/bugs/testdata/carry-over-miscounts-a-counter-that-came-back` stages it on real nodes.
