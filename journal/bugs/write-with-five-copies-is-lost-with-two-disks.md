# A write is answered 200 with copies 5 while its value is on two disks, and the loss of those two loses it for good

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. A returning depot answers a beaten write 200 with copies 5 once its sifted value is on just one other disk, so the loss of two disks of five loses the value for good (list_lost).

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

It takes a write that loses a race during an outage, and then the loss of one site.

Promises: D11 (docs/api.md#waiting-for-copies: 200 means that so many depots "have synced the write to their disks"), D2 and B1.

What a user does: a depot is cut off, overwrites some scans, and makes a small write with ?copies=5. Another depot writes the same
fields later, and the rest compact. The depot returns. Its neighbour on the same site has a fast link, and the other three have
downlinks of 1 Mbit/s. Ten seconds after the answer, the site loses both its disks.

Expected: either no 200 until five disks have the value, or the value on the superseded list afterwards, as three of the five
disks that were counted have survived.
Got: 200 with "copies": 5, a second after the return. After the loss the value is on no disk. The list answers 503, with list_lost.

## The cause

a sift takes the beaten value out of the change before it is sent, so the depots that are counted have the change without
its value. internal/daemon/node/copies.go, Node.AwaitCopies, makes up for that with lists.AwaitShared, which waits for only one
other disk to have the list, whatever number was asked for. It then returns the first count.

Seen in 4 runs of 4. With --control all links are fast, so the list reaches all five disks in those ten seconds.

## The fix

A write that may have been sifted has no more copies than its depot's lists of superseded values and spent claims (`aside.Aside.Disks`). In a swarm of over seven a list has four holders, so such a write gets 202 if it asks for more.
To find more keepers for it was rejected: they would drop the list again as spare, and to mark it for every depot would send a whole backlog's losers to 600 disks. Other writes pay nothing.

## The test

`TestAWriteWhoseValuesWereSiftedHasOnlyTheCopiesOfItsList` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/write-with-five-copies-is-lost-with-two-disks` stages it on real nodes.
