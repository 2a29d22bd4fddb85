# Retrying the increments of a write that had been given up could count them twice

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took damage to every copy of an increment, an absent depot that held it, and a retry of the `recovered` entry.

## How it showed
A review found three ways. Two depots listed the same increments, at once or because one had more than the other, and 107 became 109. A fold had summed the writer's total, so the sound part of that was listed too. Or a later total of that writer's came back after the retry, with the lost increment in it.

## The cause
A recovered entry had only an amount. Nothing said which increments those were, or which of them a sum held.

## The fix
A recovered shard now names its originals, as a retry's notes do. So its copies are twins of any other listing's, and count for nothing once the original total holds them. An entry leaves out what counts already or is listed before it.
The span that fills a hole also freezes its writer's totals, so that no fold sums them, and they can always be compared.

## What it cost
A writer with a hole keeps its totals apart for good, as one that crashed already did. A repeated entry may be listed as `{}`. The entries' format gains a tag, a flag and a shard's tail.

## The test
`TestLostIncrementsThatTwoDepotsListCountOnce`, `TestLostIncrementsThatAreRetriedFromTwoListsAtOnceCountOnce`, `TestALostIncrementIsListedAloneThoughItsTotalWasClosed` and `TestARecoveredIncrementCountsOnceIfALaterTotalBringsItToo`, in `internal/replica`.
