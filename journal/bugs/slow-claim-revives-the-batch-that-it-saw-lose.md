# A claim from a slow clock could revive a batch that it had seen lose, and be quarantined by it at once

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a key that two depots had created, a losing batch that deleted it and claimed it again, and then a claim at a depot whose clock had gone back.

## How it showed

In a tale, a depot accepted a conditional patch and then did not show it. It showed the document of a batch that had lost a moment before, and listed the patch as deleted.

## The cause

The slow clock gave the patch a turn before the batch. There it displaced the claim to which the batch had lost. The patch itself was no rival, as it lay in the creation that the batch had deleted. So the batch stood.

## The fix

A claim follows the deletes of its document that it saw lose, if a clock could give them a later turn. A release already did so for its rivals.

## What it cost

Such a claim waits, on other depots, for that delete to arrive.

## The test

`TestAClaimFromASlowClockRevivesNoBatchThatItSawLose` in `internal/crdt`.
