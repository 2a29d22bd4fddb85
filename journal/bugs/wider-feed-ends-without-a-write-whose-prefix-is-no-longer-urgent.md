# After a prefix stops being urgent, a wider feed says "more": false with the leaf's later write, and without its earlier urgent one

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to hung disks, ballots and erasure on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use; a change of --urgent before an urgent write has come back, as at sea.
Promise: W1; docs/leaves.md, without the leaf's own urgent writes the feed "never says more: false"; L12, those keys answer `joining` meanwhile.
Expected: the copy has hold/1, or the feed gets 503 as a scan does. Got: it ends with manifest/1 alone.

With --control the prefixes stay as they were.

## The cause

8d8522ac is incomplete. openLane (internal/daemon/urgent/urgent.go) notes the lane's earlier writes only under the prefixes that
are still served, and Leaf.Changes (feed.go) does not look at state.changing.

## The fix

While the prefixes are changing, every feed of the leaf's other keys waits for all of the lane's earlier writes. Its former prefixes may be unknown.

## The test

`TestAWiderFeedEndsOnlyWithTheLeafsUrgentWrites` in `e2e`.
`lab/bugs/testdata/wider-feed-ends-without-a-write-whose-prefix-is-no-longer-urgent` stages it on real nodes.
