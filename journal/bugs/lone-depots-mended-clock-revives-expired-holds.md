# A lone depot whose clock goes slow and is mended brings back holds that had expired before

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a swarm of one depot whose clock went back and then ahead again, with no reboot between. No release had it.

**Found by:** a tester of the fixes for wrong clocks, on real nodes.

## How it showed

A hold for 10 s expired. The clock went an hour slow, and was mended. The hold then showed with 10 s to run, and a claim on it was refused.

## The cause

It came from [the fix for lone depots](lone-depot-whose-clock-is-set-shortens-a-ttl.md). That ignored a leap back, but followed the leap ahead which undid it.

## The fix

The depot adds up all the leaps since each change, in both directions, and puts a deadline off only by their sum. It keeps that account for as long as some leap back has not been undone.

## What it cost

About 25 bytes in the file `time` for each leap, until then. A deadline that was put off, and then taken back for a greater leap back, counts from there: a third leap can still give it up to one more `ttl`.

## The test

`TestALoneDepotsClockThatGoesSlowAndIsMendedRevivesNothing` in `internal/daemon/node`, and `TestALoneDepotFollowsTheSumOfTheLeapsSinceEachChange` in `internal/replica/walltime`.
