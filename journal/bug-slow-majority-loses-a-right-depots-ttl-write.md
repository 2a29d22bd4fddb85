# A write with a `ttl` at a depot with a right clock is lost, if most voters' clocks are slow and are then mended

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes most of the voters being slow by about the same amount, as after a shared power cut with no time server. A `ttl` that is written meanwhile at a depot with a right clock is shortened by their error, and the document is not listed.

**Found by:** a tester who attacked the core's latest fixes, on real nodes.

## How it showed

Two of three depots restarted five minutes slow. The third took a booking for three minutes. The two were mended, and 15 s into the booking every depot answered 404 and listed nothing.

## The cause

The third depot takes the majority's time and is sure of it, though its own clock is ahead. So it does not mark the deadline as unsure, and has nothing to put off when the swarm's time leaps back to its own.

## The fix

None has been tried. A depot that is outvoted by slower clocks could go on marking its deadlines as unsure, and put them off if the swarm's time then leaps toward its own clock.
That must never bring a deadline forward, which [has lost data before](bug-right-clocks-deadline-is-brought-forward.md).

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/slow-majority-loses-a-right-depots-ttl-write`, which is expected to fail.
