# The first claim on a document that a plain put created goes through every claim that its key has had

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a key that was put without a condition, claimed and deleted some thousands of times with no epoch. No claim had to lose.

**Found by:** a profile of [a key that is deleted and created again](lost-claims-and-claimed-members-slow-a-document.md).

## How it showed

A round of a put and a conditional delete took 1.2 ms among the first 200, and 3.3 ms among the third. Every node that judged those claims did that work again, so a backlog cost the square of its length.

## The cause

A claim falls if an earlier one has ended its document. The replay looked back for such a one until it met another claim on the same document. The first claim on a plain creation has none, so it looked at them all.
The replay also noted how far it had looked, and would then judge as many claims again for each one that came late.

## The fix

The replay lists the standing releases of each document (`crdt/replay_releases.go`). A claim looks at two holders, and goes further only if its document has a release. Otherwise it leaves a note, by which a release that comes late has it judged again.

That round now takes 0.6 ms throughout. In 2,000 random stories of such a key, every read at every step was the same before and after.

## What it cost

One more item in the replay's map for each standing release, and for each claim that leaves a note.

## The test

`TestAClaimOnAPlainCreationDoesNotLookAtEveryEarlierClaim` in `internal/crdt` counts the steps. `TestAClaimFallsToALateReleaseHoweverManyCameBetween` is for the note, and `TestAKeyThatComesAndGoesIsJudgedAsIfAllAtOnce` plays those stories.
The reproduction is `lab/bugs/testdata/claim-on-a-plain-creation-looks-at-every-earlier-claim` (at `ad775b05`).
