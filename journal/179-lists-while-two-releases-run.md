# 179. Lists while two releases run

**Status:** in use, until 450e2491 is no longer the release before.

**Summary:** An upgraded node speaks the old lists' requests, both ways, in `daemon/oldlist`. So every list can be read, settled and backed up at every depot half way through an upgrade. It does not take new copies from the old release.

## The problem

[Segments](135-segments-for-values-kept-aside.md) replaced the old lists' protocol whole. With three depots of five upgraded, the check against the promises got 503 for a list whose depot was in touch.
A backup taken then lacked the other release's values, and `outcome` passed over those depots. An upgrade lasts as long as the longest voyage, so that could be weeks.
Reading the code showed two more faults. A discard at an upgraded depot never reached an old owner that was away. And a new disk on the new release could not fetch its list back from old keepers.

## Options

| Option | Gives | Why not |
|---|---|---|
| A better refusal | nothing that works | a program that followed the documents would still break |
| Ask the old release, and not answer it | half | a client cannot choose its depot's release |
| **Ask and answer, from the segments** | reads, settling, backups and fetching back | chosen: about 550 lines, all outside the simulator |
| Also keep the old release's new values | old depots go on withdrawing | each visit would add a segment and a field to the catalog, and only an upgraded owner merges those. Not built |
| Keep the old package until all are upgraded | everything | 4,400 lines and two stores of each list |

Going back was left unguarded. A stub that the old release refuses would have to be in every folder, since any depot may list a value later, and would end going back for swarms that have no lists. The runbook says that it must not be done.

## What was found on the way

- I expected three upgraded depots of five to withdraw their losers. They do not: a draft needs three other disks while three others are in touch, whatever their release. The values stay conflicts, which is safe.
- The first depot to be upgraded has the only copy of the segments that it makes, of its own list and of those that it keeps. If its disk went, all those lists were refused until `losses clear`, though the old copies were whole. An owner now carries its list over again from those, and stops owing what has gone (`TestListsOutliveTheDiskOfTheFirstDepotToBeUpgraded`).
- A question to an old depot that had just been killed waited its whole 20 s. It now ends when the depot is seen to be out of touch.
- The test of wide documents counted the folding of marks in whichever run lasted long enough. It now holds the node's loop.

## Tests

`TestListsAreWholeAtEveryDepotThroughAnUpgrade` runs the real 450e2491 on five depots, two behind NAT, with 1,800 values. It kills the first depot nine times as it starts, settles across the releases with owners present and away, wipes a disk, follows the runbook, and opens three backups as the viewer.
After each step every depot must list exactly what the test's own record has. [One fault was left, and has been mended](bugs/old-release-shows-an-upgraded-depots-earlier-list.md).

`TestListsAreExactWhileDisksFailUnderLoad` has eight depots of this release, five behind NAT. Operators discard and retry, and check each list that they get, while six depots are killed, two are wiped, and one is restored from an old backup. It found nothing.
`TestListsOutliveAMistakenReturnToTheReleaseBefore` holds the runbook to its word on going back.

## A backup that was short without saying so

The upgrade test failed once on a busy machine: an upgraded depot's backup had 596 of an old depot's 646 values. The old release tells the swarm how far its list goes only once it has copied that much, which it may be unable to do half way through an upgrade. The backup took the carried segments for the whole list.
Those 50 were still conflicts in the backup's documents, but sifted values would not have been. A backup now asks every old depot that is in touch for its list. One whose first values have never been copied has no edition, so it is asked for its own list.
