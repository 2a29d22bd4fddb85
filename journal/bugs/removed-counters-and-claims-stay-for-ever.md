# Removed counters and claimed fields pile up, until a tiny document is slow to fold and refuses more

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a long-lived document in which the names of counters, or of conditionally written fields, come and go. Each fold of it takes longer. It raises an alarm at about 170,000 names, and refuses such edits at 900,000.

## How it showed

A document showed `{"x": 1}` and raised no alarm, while 1.5 million removed counters made each read take 7.7 s and the node reach 4,050 MiB.

## The cause

A removed counter keeps its sum, and a claimed path its last claim, for as long as the document lives. The limits measured only what shows.

## The fix

The marks cannot go: a depot that is away may yet increment or claim that field, and is judged by them. So they are now measured, as their paths and 64 bytes each. Past 12 MiB, a node that reads or writes the document raises an alarm that names it. Past 64 MiB the document takes no new counter and no conditional patch. Both say how to clear the marks: delete it and put it again, in one batch.

## What it cost

A new limit, at about 900,000 short names. The marks still take time and space below it. The alarm is forgotten at a restart, until the document is next used. Depots that are cut off each apply the limit to what they see.

## The test

`TestTheMarksOfRemovedFieldsRaiseAnAlarmAndHaveALimit` in `internal/storage/store`. The reproduction is `lab/bugs/testdata/removed-counters-and-claims-stay-for-ever`.

## The review

The crash is gone, but the marks still stay for ever, and edits that used to work are refused past the limit. So the bug is open, and its reproduction no longer accepts an alarm or a refusal.
What is left to try is to drop a mark once every member is known to have passed the epoch that removed its field, and to have nothing from before it still to send.

## The second attempt

The marks no longer slow each read and write. The cache moves them to [its annex](lost-claims-and-claimed-members-slow-a-document.md), and the replay finds a snapshot's claims by their paths (`TestTheSnapshotsClaimsOnOtherMembersAreNotLookedAt` in `internal/crdt`).
Each fold, each scan that passes the document and the first read in each epoch still go through them all, so the limit stays.

Dropping them was worked through and not built. A late claim must lose to one that has since been released, and a late set adds the increments that it had not seen. So to drop a mark by its age or by their number changes answers for a depot that has been away.
Dropping it once every member has passed its epoch needs three things. The members must say so in the documents that a fold reads. A record must name the epoch that it was made on, so that a claim from a disk that comes back after that can be made to fall.
And a sighting must say which of a field's sums it saw, since a set that is made on the epoch before the drop would subtract the old sum from a new one.

## A third look

Nothing was built. One way needs no word from the members: drop old marks by their number, keep only the last change of each writer among them, and let a claim on an unmarked field fall unless its writer had those.
It was rejected, because a depot that has been away would then lose claims that had no rival, and it does nothing for counters.
While any member is away the names must be kept, since that member's claim on one of them must fall and its claim on any other must stand. So the design above is the only one left, and even that would leave the marks growing for as long as one depot is away.

## A fourth look

Nothing was built. The marks of counters alone could go with no word from the members, if a sum named each writer's first increment in it as well as its last. A late set could then tell the sum that it saw from one that was begun after the drop.
That changes every rule that unites sightings, and those of [series](setting-a-busy-total-names-every-batch.md) too. It would leave the marks of claims, and so the bug and its limit, as they are.
