# After damage to a few writes, a depot's later writes stayed hidden for as long as any one depot was away

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** If damage destroys both copies of a write that no other depot has, the later writes of that depot show only once every depot has been in touch, or has been removed.

## How it showed
Five of 1,000 writes were destroyed while one depot was away. A minute later none of the 900 sound ones showed, and their depot refused scans. Clearing the alarm hid all of this.

## The cause
The hole before the sound writes may be filled only when every member has said that it lacks the lost ones.

## The fix
The members now have 20 s to answer, counted while the damaged depot is in touch with a majority. Then it gives the lost writes up, whoever is away, and even if a vote is open.
That is safe because [a write that turns up later is listed](restoring-a-lost-write-splits-the-replicas.md). Clearing a loss also no longer ends its alarm while sound writes wait behind it.

We considered recording, before anything is sent, how far a writer's changes may have left the depot. That does not help with the first writes of an outage, which are sent into links that are already dead.

## What it cost
A lost write whose only copy is at an absent depot used to take effect when that depot returned. It now goes to the quarantine, and needs an operator.

## The test
`TestSoundWritesDoNotWaitForDepotsThatAreAwayWithTheLostOnes`, in `internal/replica`. The simulator now keeps one depot away in some histories, and requires the rest to converge without it.
The reproduction is `lab/bugs/testdata/sound-writes-wait-for-every-depot/run` (at `ad775b05`).

A review tightened the simulator: each lost value, removal, delete and increment that a surviving depot held must now be listed, unless something had replaced it.
