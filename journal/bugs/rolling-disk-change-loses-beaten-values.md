# Replacing two disks one after the other, each by the runbook, lost superseded values that were safely on both

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Any script that gave the depots of a small swarm new disks in turn.

## How it showed

A depot with a new disk became `current` without its list. Ten seconds later its keeper's disk was replaced, and no node listed the value, or had an alarm.

## The cause

A list was fetched back, or sent again, only by a timer of one minute. Nothing said how far a list should go, so a keeper with an empty disk answered that it was empty, and its owner believed that.

## The fix

The swarm's settings now say how far each copy goes, as well as where it is. So every node can tell a list that is short from a whole one.
A node that starts compares its lists with their other holders at once. One that lacks any raises an alarm, and its status says `rejoining` while a depot in touch may have them. Its reads are stale while its own list is short.
A short list is refused with 503. If it has gone with both disks, the alarm says so until a backup is restored or an operator gives it up with `tideline losses clear`.

A keeper cannot tell an owner that is away from one whose disk is gone. So after a minute a further depot takes a copy, which the owner drops when it returns.

## What it cost

The list's folder has format 2. Every node reads the settings about keepers each second or so. A depot's outage of over a minute has its list copied once more between other depots, and `status --wait` at its keeper waits for that.

## The test

`TestDisksAreReplacedOneAfterAnother` and `TestAListThatHasGoneWithBothDisksIsNotCalledEmpty` in `internal/daemon/node`.

A review replaced each disk of eight depots twice by the runbook, and closed five of eight in a row, under load and with no pauses. No write and no superseded value was lost. It added `TestAnotherDepotStandsInForAnOwnerThatIsAway`, which passed at once.
