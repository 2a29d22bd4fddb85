# A depot that is named to keep a list in place of a failing one leaves at once, and is named again without end

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes eight depots or more, and one of a list's four holders that stays in touch but can take no more, as with a full disk. Until it can, two depots keep making changes, so the swarm never shows as level, and new values lack their fourth copy. Nothing is lost.

**Found by:** history 233 of CI's 9,600. The reproduction fails at `507aa630` too. The kind and rank are model-labelled.

## How it showed

A depot had added lapsed values to the list of another, which was still rejoining. The keepers ask only the list's leader, which lacked them, so none fetched them and all came to count as failing.
Two more were named, left, and were named again every 1.6 s, until the leader had the values. That took the swarm just past its minute. The simulator's patience is 1 or 5 s, where a real node's is a minute.

In the reproduction one keeper's disk is full. With no client, the list's owner makes 150 changes a minute, and the value does not count as kept.
Whether that can hold up an epoch that has lapsed values was not examined.

## The cause

`appoint` does not count a failing holder, and names another. That one does count it, so it finds itself fifth in line. It may leave once the others have all that it has, and it has nothing yet.

## What was tried

[A patch](../patches/keeper-is-named-and-leaves-again-and-again.patch) lets a keeper leave only once the others also have what it lacks. It passes the reproduction and that history. It may redraw any history with a spare keeper, so it waits for the next redraw.

## The test

`lab/bugs/testdata/keeper-is-named-and-leaves-again-and-again` is expected to fail.
