# A superseded value that was discarded at a cut-off keeper is listed again when the link is back

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** An operator who discarded or retried another depot's superseded value at a depot that was cut off.

**Found by:** a tester of the fixes to superseded values, on real nodes

## How it showed

A keeper was cut off for 15 s, and an operator there discarded another depot's value. Ten seconds after the link had returned, the same node listed the value again, and a retry by filter wrote it. It lasted for up to a minute.

## The cause

Once the owner is in touch, its list is asked and not the copy. The owner heard of a keeper's discards only when it visited, and saw no reason to before the minute was up. By the code, a keeper that it had replaced meanwhile would not have been visited at all.

## The fix

A depot hands the discards from any copy that it holds to the owner, within two seconds of their being in touch, and before it puts an operator's question to that owner (`superseded/handback.go`). It forgets them only once the owner has them on disk.
Other depots list the value until the owner has been told, as they did during the cut.

## What it cost

One more request to the owner after such a discard. The request `settle` may now name no edition.

## The test

`TestADiscardAtACutOffKeeperReachesTheOwnerOnceTheyAreInTouch`, in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestADiscardAtAKeeperHoldsWhileThatKeeperIsAway`.
