# Three depots with slow clocks, and no neighbour ahead of them, are sure of their time

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took three or more depots that lost their power together and whose clocks stood still, out of touch with the rest or linked to it by only one of them.

**Found by:** a developer, from the limits that an earlier fix had left.

## How it showed

[An earlier fix](outvoted-depot-is-sure-of-a-slow-time.md) had left it as a limit. With clocks that were 10, 10 and 20 minutes slow, the last took the time of the other two and was sure of it. So its deadlines were too early, and were never postponed.

## The cause

A neighbour vouched for the time if its own neighbours agreed with it. Such word can go round in a ring, and never reach a right clock.

## The fix

Only a neighbour that is itself sure can vouch, so all such word goes back to a majority. A node is sure by itself if most of the voters are neighbours and not ahead of it.
In a large swarm that has all restarted, no node has so many. There the first to be sure is the proposer of a ballot that a majority has answered, if at most a quarter of the clocks that it read are ahead. Those are a sample of nine, as for an epoch's time.

That replaces the rule about neighbours that are outrun.

## What it cost

Flag 128 of the heartbeat has a new meaning. After a restart of all of a large swarm, the word takes a ballot and then a second or so for each hop. Until then deadlines are unsure.

## The test

`TestSlowDepotsThatMeetNoRightClockDoNotBelieveEachOther` and `TestALargeSwarmIsSureOfTheTimeSoonAfterAllOfItRestarts` in `internal/replica`.
