# A superseded value that every depot once had is lost if four particular disks go at once

**Status:** given up

**Rank:** 3, lost data

**Exposed:** It takes a depot and all three that keep a copy of its superseded values losing their disks, or going back to old ones, before any has caught up. Fewer will do only while fewer than four depots are in touch. Only values that had already lost to a later write are gone. An alarm says so, and a backup brings them back.

## How it showed

It took two disks at first. The check against the promises used to allow this, and reported it once it no longer did (`twoold`, seed 788767). Two depots of five went back to old disks at once. One's list of superseded values then answered 503, with an alarm that some were gone for good.

The contract promises a superseded value only two disks. But the first promise is that every acknowledged write shows or is listed, and three disks that had held these were sound.

## The cause

It is by design. Once a list has been copied, all other depots forget its values, to save room. It had one copy.

## The fix

A list now has three keepers, and a value is withdrawn only once they all have it. If fewer other depots are in touch, all of those must have it, and the rest are sent it when they return.
So up to four depots all keep every value, and up to seven can lose any minority of their disks. The list of a depot that is closed or away is kept on three. The case that first showed the bug now passes.

The keepers share one edition of the list. A change of keeper used to start a new edition, which would now send the whole list three times whenever any of three depots was away for a minute.
So an edition goes on, once all its keepers have said that they have no more than this disk has sent (`keeperVisits.vet`). Without that question, an owner on an old disk gave other values the serial numbers that an absent keeper had, and that keeper's values were never fetched back.

What is left cannot be fixed. To outlive the loss of any disks but one, a value must be whole on every disk, since any one may be the last. Coding it in parts does not help with that.
Each depot would then keep 600 depots' lists for 30 days. If one write in 500 is superseded, at 30,000 writes a second and 100 bytes each, that is 15 GB beside 4 GB of documents. The contract chose that a superseded value need not be at every depot.

## What it cost

A depot sends its list three times, after its backlog, and keeps three others' lists on average where it kept one. The swarm's word on where the copies are has three fields for each list.
A withdrawal waits for three copies in turn. In a swarm of up to four, one depot that is in touch and cannot take a copy holds up withdrawals, with an alarm: the values then stay listed as conflicts.
After a restart, new values wait up to a minute for their first copy if any of the keepers is away. `?copies=` and the count of unshared changes still wait for one copy only. The list's format is now 3.

## The test

`keepers_test.go` in `internal/daemon/node`, and first `TestAListOutlivesItsOwnersDiskAndTwoMore`.
`lab/bugs/testdata/superseded-value-goes-with-two-disks/run` now takes the disks of all the keepers, on five real nodes, and is expected to fail.
