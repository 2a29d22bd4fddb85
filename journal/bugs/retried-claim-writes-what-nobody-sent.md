# The quarantine entry of a lost claim had values that nobody sent, and retrying it deleted data

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It could happen if a conditional write lost, and had an empty object in it, or set a counter that it had just incremented.

## How it showed

A lost `{"cargo": {}}` was listed as `"cargo": null`, and its retry removed the cargo. Adding 4 and then setting 100 was listed as 104. A lost empty patch was listed as `{"": null}`.

## The cause

A claimed path with nothing written there is listed as a removal, and an empty object that existed already wrote nothing. An empty patch claimed the member with the empty name. Increments were listed without the `Reset` by which their own transaction had taken them away.

## The fix

A claim writes the empty object that it names. An empty patch claims a path that no member can have, which is not listed. A transaction's own `Reset` is subtracted from its increments.

A review undid the fixes for empty objects and for increments, and saw the test fail for each.

## What it cost

One more entry for each empty object in a conditional write. The fold's result changes for such claims.

## The test

`TestALostClaimListsOnlyWhatWasSent` in `internal/crdt`.
