# A removal whose depot never returned kept a newcomer from its vote for ever, with no alarm

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a depot that was lost for good in the seconds in which it was removing another.

**Found by:** a developer who was fixing [the seating of a removed newcomer](lagging-proposer-seats-a-removed-newcomer.md). How is not recorded.

## How it showed

A depot began to remove a newcomer, and was destroyed. No epoch seated the newcomer, even once the lost depot had been removed, and nothing said why.

## The cause

Only [a later start of the same depot](removal-cut-short-keeps-a-newcomer-from-its-seat.md) could take the intent back.

## The fix

Any depot that has caught up takes back the intents of one that has been removed. An intent that has stood for two minutes is an alarm, which names both depots and says how to finish the removal or take it back.

It would be wrong to let an intent lapse with time. Its depot may have finished the removal, and be cut off before it could say so.

## What it cost

Nothing.

## The test

`TestARemovalWhoseDepotNeverReturnsIsAnAlarmUntilThatIsRemoved` in `internal/replica`.
