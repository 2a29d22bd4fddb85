# After a write that did not come from the home, the home's own grant is listed as quarantined, and a retry writes it again

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a write to a zone at a depot on 450e2491, or a late grant, and a look at the quarantine before the home's next survey.

**Found by:** CI, where `TestARetriedIncrementInAZoneAdds` failed one run in three under load. The kind and rank are model-labelled.

## How it showed

A stock was granted as 10, and an older release took 1 from it. For a moment the quarantine had the home's `{"n":10}` beside the increment, and its retry succeeded.

## The cause

`foreignIn` judged a value by what its field showed, which was 9, so the home's own base passed for foreign. A foreign delete or claim also pushes the copy's values into the quarantine, on every node. Only the home's survey told those apart, and discarded them.

## The fix

A value that equals its grant's is not foreign. Every read and list leaves out the copies of standing grants, by the rule that the survey discards them by (`View.DisplacedCopies`), and a retry finds only what is listed.
That costs three more reads, only for a zone's key that has quarantine entries.

## The test

`TestNoNodeEverListsTheCopyOfAGrantThatStands` in `lab/zonesim` fails without the fix. `TestARetriedIncrementInAZoneAdds` now requires that only the increment is listed.
