# A patch at a depot whose clock was slow vanished, with the permanent value that it replaced

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a key that was written again after it had expired, and a patch before the next epoch at a depot whose clock is minutes slow and has no witness.

## How it showed

A document expired, and a permanent one took its place. A slow depot patched a field of that. The others then showed neither value, and listed none.

## The cause

To that depot the clearing came from the future, so it saw both documents merged. It wrote into the old one, in sight of its deadline, and the value went with it.

## The fix

A write passes over a creation whose clearing is void only by its own clock, and goes into the next.

## What it cost

Nothing.

## The test

`TestASlowClockDoesNotWriteIntoADocumentThatOthersHaveCleared` in `internal/crdt`.
