# A superseded value that was settled is listed again, if no disk in touch knows that

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a depot that loses its disk. Values that it had discarded, retried or written over are listed again if it is restored while all three keepers of its list are away, or from a backup over 30 days old, or if they were written over in the disk's last minute. No document changes unless an operator retries them, so look before a retry by filter.

**Found by:** the developer of [the fix for restores](bug-restore-brings-back-settled-superseded-values.md), by reading.

## How it showed

That fix left these three cases as limits. But P30 says that a node on an old disk catches up before it answers, and P55 that a discard is for good.
The first is reproduced: a depot had settled two of five values, was restored while its keeper was stopped, and listed all five. The other two are known only by reading.

## The cause

That a value has been settled is recorded only in its depot's list and in the keepers' copies. A keeper hears of an overwrite up to a minute later, and each record is dropped after 30 days.
Where it cannot know, a depot lists the value, since to drop it might lose a write.

## What is left to try

No fix has been tried.

- A restored depot could refuse its list until a keeper has answered or all are removed. That hides the values that are not settled, too, from an operator who needs them. As it is, the list mends itself when a keeper returns.
- A backup's values could age by the time since it was made, once the swarm has checked the depot's clock.
- A write over a listed value could record that in its own change, which every depot gets.

## The test

`lab/bugs/testdata/settled-superseded-value-is-listed-again` stages the first case with one keeper, and is expected to fail.
