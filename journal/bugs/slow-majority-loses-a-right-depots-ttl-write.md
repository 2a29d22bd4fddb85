# A write with a `ttl` at a depot with a right clock is lost, if most voters' clocks are slow and are then mended

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes most of the voters being slow by about the same amount, as after a shared power cut with no time server. A `ttl` that is written meanwhile at a depot with a right clock is shortened by their error, and the document is not listed.

**Found by:** a tester who attacked the core's latest fixes, on real nodes.

## How it showed

Two of three depots restarted five minutes slow. The third took a booking for three minutes. The two were mended, and 15 s into the booking every depot answered 404 and listed nothing.

## The cause

The third depot takes the majority's time and is sure of it, though its own clock is ahead. So it does not mark the deadline as unsure, and has nothing to put off when the swarm's time leaps back to its own.

## The fix

A depot that goes by a time which is behind its own clock marks its deadlines as unsure, and remembers those changes (`daemon/node/outvoted.go`). If the time then leaps ahead, it puts them off by as much. It never takes that back, since [to bring a deadline forward has lost data before](right-clocks-deadline-is-brought-forward.md).

No leap can be measured across a reboot. If the depot's clock has lost its lead by then, either it was put back or the others were put forward. It was put back if it reads less than it did, and nothing is done. Otherwise nobody can tell, and the documents are listed when they expire.

The plainer fix, to call such a depot unsure of the time, was rejected. Nearly always it is the one clock that is fast, and every reboot would then have had all its documents with a `ttl` listed.

[Two more ways in which a slow majority shortens a `ttl`](slow-majority-shortens-a-ttl.md) are a bug of their own.

## What it cost

Version 5 of the file `time`; version 4 is still read. A document that a depot with a fast clock gave a deadline stays in the snapshot for up to one more `ttl`, and that depot reads through its deadlines every ten minutes until those have passed.
They are [listed needlessly](right-clock-is-doubted-and-expired-values-are-listed.md) if its clock is mended during a reboot that takes longer than the error. They stay too late if half of its neighbours are fast too, so that it goes by their time for a while.

## The test

`outvoted_test.go` in `internal/daemon/node`, and `TestWhatARebootDoesToOutvotedChanges` and `TestOutvotedChangesFollowTheSumOfTheLeaps` in `internal/replica/walltime`.
