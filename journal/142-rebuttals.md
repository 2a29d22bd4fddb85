# A depot that knows the time rebuts a fast clock's takeover

**Status:** in use.

**Summary:** a depot with a fast clock finds a live hold expired, and claims it. Any depot that is sure of the time then writes a small record, and that claim falls everywhere, without waiting for an epoch.

## The problem

All depots must give a claim one verdict, so none may judge it by its own clock. Only an epoch's time was agreed, and an epoch may be an hour away. Until then [the holder could not renew](bugs/claim-from-a-fast-clock-displaces-a-live-hold.md).

## The options

| Option | Verdict |
|---|---|
| Each depot judges by its own clock | Depots with the same changes would disagree, and a batch would show in part |
| Wait for the fold | The hold is gone for up to an hour, which is longer than most last |
| Any one witness may rebut | Built first. [Two slow depots bore each other out](bugs/slow-depots-rebut-honest-claims.md), and felled honest claims |
| A majority of the voters must witness | In a large swarm no node has those for neighbours |
| **A depot that is sure of the time rebuts only claims whose clocks nobody had checked** | Chosen. A fold applies the same test to all the rest |
| Delete rebuttals, now that a hold which is taken over lapses | Its values would be safe, but the wrong client would have the hold. Rebuttals decide who holds, and not what is kept |

## What it costs

A record of some 40 bytes from each depot that meets such a claim before it meets another's rebuttal, and a flag in each takeover. The claim shows, as provisional, for one tick and one sync of the disk.
