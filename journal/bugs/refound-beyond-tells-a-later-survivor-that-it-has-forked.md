# After `refound --beyond`, a survivor on the next epoch starts and is told that the swarm has forked, where it should refuse and name the cure

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of kept values and of the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: refounds at two depots, and a survivor that turns up late.
Promise: BK10, a survivor on a later epoch "refuses to start: refound again on it".

Expected: it refuses to start, or joins. Got: it runs, exchanges nothing, and has the alarm `fork`.

With --control there is one refound.

## The cause

900c118d is incomplete. --beyond raises the epoch's number with nothing folded, and Ticket.admits still compares only numbers.
On f4a07a2b, which has no --beyond, the second plain refound that is needed does the same.

## The fix

A ticket says how many numbers before its first were taken by refoundings, in a third part that is left out if none were. A survivor compares the last epochs that were folded.
The genesis is a hash of the whole ticket, so a second run finds that count again, and nothing new is stored.
An older release cannot read a ticket of three parts, and says so at its start. A first refounding's ticket is as it was.

## The test

`TestASurvivorThatHasFoldedMoreRefusesATicketWithAHigherNumber`, in `internal/daemon/node`.
`lab/bugs/testdata/refound-beyond-tells-a-later-survivor-that-it-has-forked` stages it on real nodes.
