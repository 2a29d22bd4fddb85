# A few depots whose clocks are slow together make honest claims lose everywhere

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes two or more linked depots whose clocks are over a minute slow, as after one power cut, and a claim on an expired hold, anywhere in the swarm, that no epoch holds yet.

## How it showed

A review of [rebuttals](claim-from-a-fast-clock-displaces-a-live-hold.md) restarted two depots three minutes slow, and gave them one link to the rest.
They rebutted a claim that the majority had made a minute after the hold ran out. It was listed as lost on every depot, and the key was free for another.

## The cause

Any one witness was enough for a rebuttal, and each of the two bore the other out. Their word then counted for more than that of the claimant, whose clock the majority had checked.

## The fix

A takeover says whether its clock had been checked, and no rebuttal fells one that had. A node rebuts only when it is [sure of the time](slow-depots-bear-each-other-out.md).

To ask for a majority of the voters as witnesses was rejected, since in a large swarm no node has those for neighbours.

## What it cost

A flag in a Record. If fast clocks bear each other out while they are in touch with a majority, their claim shows until the next epoch, whose time fells it.

A rebuttal still goes by the clocks around one node. So a slow one, none of whose neighbours knows better, can fell the takeover of a depot that restarted while cut off, and that nobody had checked. That claim is provisional, and is listed.

## The test

`TestDepotsThatAgreeOnASlowTimeRebutNoHonestClaim`, in `internal/replica`.
