# A slow conditional batch that a rival had beaten got 409, and was told that its condition held

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a conditional batch that was slow enough to be drafted aside, and another depot's earlier claim arriving during that draft.

## How it showed

A review delivered a rival claim in mid-draft. The answer said that the condition held, and to try again after the next epoch. It should have been 412.

## The cause

The condition was checked in the draft, and only the rehearsal saw the rival. Its refusal is a backstop, meant for another case.

## The fix

A draft that falls in its rehearsal is made once more, and so checks its conditions again. A second rival during that draft still gives 409, and nothing is written.

## What it cost

Such a batch takes up to twice as long to be refused.

## The test

`TestASlowClaimThatARivalBeatsMeanwhileIsToldThatItsConditionFails` in `internal/storage/store`.
