# A refused write that took effect later could stay on its own depot, which called itself current

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It took a write with an idempotency key that a failing disk refused just as a checkpoint was ending.

## How it showed
In a simulated history, two depots were in touch and `current`, and one lacked a write of the other's for the minute that the simulator allows. A repeat of that write had been acknowledged.

## The cause
The checkpoint that was ending replaced the writer, and only the next one logged the refused write again, under the old writer. The replica hands the relay only the present writer's changes,
and has it look at the store's clock only at the moment when the writer changes. That moment had passed.

## The fix
The relay starts again from the store's clock whenever a write of an earlier writer takes effect.

## What it cost
The relay forgets its recent changes once more in that case, so a neighbour may be served from a scan.

## The test
`TestARefusedWriteThatLandsAfterItsWriterWasReplacedIsSent` in `internal/replica`.
