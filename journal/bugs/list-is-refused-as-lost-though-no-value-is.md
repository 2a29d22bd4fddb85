# Two disks of seven leave a list of superseded values refused as lost, and its depot stale, though no value is lost

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a depot and one keeper of its list losing their disks, within a minute of the other two keepers being cut off. Nothing was lost.

**Found by:** a tester of disk faults, on real nodes

## How it showed

Two of an owner's three keepers were cut off. The owner listed one more value, and rightly did not withdraw it. It and its third keeper then lost their disks. Its list answered 503 and its reads were stale until an operator gave the values up, though five sound disks had the value as a conflict. This came with the change from one keeper to three.

## The cause

The swarm was told of each copy as soon as it was complete, and the highest such word is what any copy must reach. So the first copy raised it, though nothing is withdrawn until all three have the value.

## The fix

Values that wait to be withdrawn are listed *ahead* (`List.AddAhead`). The swarm's word passes them only once all the keepers have them, and the withdrawal still waits for that word. A new disk finds them in their documents, and lists them again.

To go by the lowest word instead would have been wrong. A sift withdraws its values at once, so if their only copy goes they are lost, and the list must say so.

## What it cost

A withdrawal waits for one more round trip to each keeper.

## The test

`TestAListIsNotLostForWantOfAValueThatWasNeverWithdrawn` in `internal/daemon/node`.
