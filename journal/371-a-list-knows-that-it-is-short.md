# 371. A list knows that it lacks what an epoch has just taken

**Status:** in use.

**Summary:** between an epoch and the moment that its lapsed or beaten values reach their list, that list answered 200 without them, and a backup left them out with no warning. A node now asks the custodians first, waits, and then refuses the page or names the depot in the backup.

## The problem

The catalog says which segments a list must have, but nothing said that a segment was still to come. The gap was seconds as a rule, but lasted [while a disk was full](bugs/full-disk-empties-a-list-of-lapsed-values-at-every-depot.md), for [30 minutes](bugs/restored-depot-lists-the-wrong-values-after-a-homecoming.md) after a homecoming, and [for good in a backup](bugs/backup-after-an-epoch-lacks-lapsed-values.md).

## The options

| Option | Outcome |
|---|---|
| A count for each depot in the manifest | Not built. It needs a format, and every fold would have to lay out everybody's lapsed values |
| The leading custodian writes a document of who is pending | Not built. That arrives after the epoch, so the gap stays |
| It writes one when all is listed | Not built. Epochs in which nothing lapses have no custodian, and older builds write none, so lists would be refused for ever |
| Ask the custodians | Chosen. Their spools exist before the epoch does |

Custodians also stand in sooner: at once for a depot whose disk fails it, or whose findings do not match the manifest, and 15 s after a depot goes out of touch.

## What it costs

The first page of a list in each epoch waits for up to nine small requests. Writes, folds and rejoins ask nothing.
A depot that found more beaten values than a homecoming dropped used to have custodians add them after 30 minutes. They now do so at once, while other depots may still be fetching. That was not timed.

## Shards

A node asks the custodians of the epoch, and of any shard that those know of. In a swarm of over nine, a homecoming's shard may be on none of them. For beaten values the manifest has a count, so from format 10 on custodians say how many they have listed, and any node adds those up.
That takes one small change for each shard and depot that is stood in for. Lapsed values and released claims have no count. If a depot's only unlisted ones are in such a shard, its list passes for whole until a custodian has added them. That was found by reading, and has not been staged.
