# A fallen discard got a fallen retry's increments listed until the next epoch

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a depot that retries expired increments and discards others, on top of a claim that loses, after an epoch has let those increments expire as due. The retry was listed as `lost-claim`, and the next epoch took it off the list.

**Found by:** a developer, in 2 of 15,000 fresh tales of retries with deadlines, of which one was traced.

## How it showed

The quarantine had `lost-claim {"n0":64}` before an epoch and not after it, though a fold must change nothing that a reader sees.

## The cause

A fallen retry's increments are listed if a discard may have taken their originals, which is so only if the key has a discard of increments. A reader counted one that had fallen. That takes nothing, and a fold forgets it.

## The fix

Only a discard that stands counts (`State.strandedIncrements`). The originals here were due, and went with their document.

## What it cost

Nothing.

## The test

`lab/sim/testdata/tales/a-fallen-discard-gets-no-retry-listed.txt`.
