# A new disk waited for its depot's writes at a stuck neighbour, with no alarm and no way in

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a replaced disk whose last writes were held only by a depot that could not reach the newest epoch. It was never in a release.

## How it showed
The new disk answered 503 `joining` for as long as that depot was stuck. Nothing said why, and `--join-without-majority` did not help.

## The cause
A disk [waits for the writes that a neighbour shows it](old-disk-answers-before-it-has-caught-up.md), and a neighbour on an older epoch can show them but not send them. The alarm and the waiver knew only of a missing majority.

## The fix
After 30 s an alarm names the depot that knows of the writes. The waiver lets the node serve without them, marked stale.

## What it cost
Nothing.

## The test
`TestADiskThatWaitsForWritesAtAStuckDepotSaysSoAndCanBeLetIn` in `internal/replica`.
