# A revoked token still worked at a depot behind a full hub, and at a full depot that its neighbour needed for a majority

**Status:** fixed

**Rank:** 3, security

**Exposed:** A depot that took no changes when a swarm-wide token was revoked, and had no current neighbour.

**Found by:** a tester who attacked the fix for [a revoked token at a full depot](revoked-token-works-at-a-depot-whose-disk-is-nearly-full.md), on real nodes.

## How it showed

The revocation got 200, and the full hub refused the token, but the depot behind it went on taking writes with it. In a swarm of two with one full disk, the full depot honoured a token that the other had revoked. That breaks P77.

## The cause

A depot asked only current neighbours which tokens had gone, and a stale one said nothing. A full hub is stale, and so is a sound depot whose only neighbour is stuck.

## The fix

A depot with no current neighbour asks the others. Each passes on what it was told. It answers from its own documents too if no damage can have taken a token from them, whether or not it hears a majority.
A hub also asks about the tokens that are named to it and that never reached it, up to 12 in a request.

## What it cost

Depots that are cut off together now ask each other too, at about 150 bytes every 5 s, and at most 2 kB while some hold tokens that others lack.

## The test

`TestAFullHubPassesOnARevocation`, `TestAFullDepotHearsOfARevocationFromANeighbourWithNoMajority` and `TestADepotThatMayBeDamagedPassesOnOnlyTheRevocationsThatItWasTold` in `internal/replica`, and the reproduction, also with `PAIR=1`.
