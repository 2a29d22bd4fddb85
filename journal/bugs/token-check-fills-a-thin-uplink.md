# A returning depot filled its thin uplink with its list of tokens, and did not catch up

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** A swarm with hundreds of swarm-wide tokens, and a depot on a thin uplink that was not current for over 5 s. No released build had it.

**Found by:** a tester who attacked the fix for [a revoked token at a full depot](revoked-token-works-at-a-depot-whose-disk-is-nearly-full.md), on real nodes.

## How it showed

With 1,200 tokens and 64 kbit/s up, a return that had taken 20 s had not ended after 150 s, and the depot's one write had not left it. That breaks P31.

## The cause

That fix had the depot send its whole list, at 85 bytes a token, every 5 s, whether or not the last request was answered. Heartbeats and fetches queued behind it, so it stayed behind and went on asking.

## The fix

It has one request open at a time. It keeps a picture of its neighbour's list in 16 parts, and sends only their sums. The neighbour answers with the fingerprints of parts that differ, about 1 kB at a time.
The depot then names up to 12 tokens that the picture lacks, in rotation, so that tokens which only it has cannot hide a revoked one. [The format](../../docs/formats/join.md) has the rest.

## What it cost

A revocation takes a second round trip, a second later, and many at once are learned twelve at a time. Neighbours whose lists differ each send the differing parts again when their turn comes.

## The test

`TestAskingAboutManyTokensCostsFewBytes` and `TestTokensThatCannotLeaveADepotDoNotHideARevokedOne` in `internal/replica`, and the reproduction.
