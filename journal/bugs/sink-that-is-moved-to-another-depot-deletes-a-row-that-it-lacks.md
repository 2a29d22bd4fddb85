# A sink that is pointed at another depot still deletes the row, and so the user's own columns, of a booking which that depot has yet to get

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault.
Promise: SK2; docs/formats/rules-tools.md#the-sink: a node "that has yet to notice that it is cut off" may lack a document, and "only a
delete that the feed marks for_good removes a row at once".

The second depot's link is down for a few seconds, so it still says current. It lacks one new booking.
Expected: the row waits 45 s, and keeps its note. Got: it is deleted at once, and comes back without it.

## The cause

7f097814 is incomplete. Sink.sweep (internal/cli/sink), which ends the rereading after a 410, still goes by the stale mark
alone, and begins no doubts. With --control the depot has noticed the cut.

## The fix

The sweep deletes nothing itself. Each row that it did not meet [waits in doubt](sink-deletes-a-renewed-holds-row-in-a-short-outage.md), for 45 s.

## The test

`TestARowOutlastsADeleteThatMayBeUndone`, in `internal/cli/sink`.
`lab/bugs/testdata/sink-that-is-moved-to-another-depot-deletes-a-row-that-it-lacks` stages it on real nodes.
