# Two slow depots that have no vote pass for most of the voters, and become sure of the time

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a swarm with few voters, and depots with `--no-vote` that lose their power together and stay linked.

## How it showed

A review of [the fix for slow depots that bear each other out](slow-depots-bear-each-other-out.md) repeated its test with three voters, and no vote for the two slow depots. Both called a time sure that was ten minutes slow, and so forgot which deadlines to postpone.

## The cause

The neighbours that agreed were counted whether or not they had a vote, and that count was compared with the number of voters.

## The fix

Only voters are counted.

## What it cost

Nothing.

## The test

`TestSlowDepotsThatHaveNoVoteDoNotBearEachOtherOut` in `internal/replica`.
