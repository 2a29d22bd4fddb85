# 401. Old copies of a list stand by

**Status:** in use.

**Summary:** In the upgrade from 450e2491, a keeper's copy of a list counts only until the owner has carried as much over, or another keeper more. The first upgraded depot can copy to an old one, and the old release refuses a folder whose lists it cannot see.

## The problem

Every upgraded holder named its own copy as owed, and a list was the union of them all. On real nodes, an old copy brought a discarded value back, and a keeper that lost its link just after its first start left the owner stale.

## Options

| Option | |
|---|---|
| A keeper names nothing if the catalog says that its edition has been carried | A keeper that is upgraded while away does not know. And if the owner's disk is then lost, the last copy has been thrown away |
| A tombstone that covers a writer's earlier changes | A tombstone is a hash of one change, and segments are a released format |
| **Name every copy with where it came from, and let each reader leave out those that are outdone** | Chosen. It needs no order, and the files stay until the owner's have been copied |

The first two were rejected by reading, and not built. A depot on f4a07a2b ignores the new fields, and still reads every copy.

## Going back

[Journal 179](179-lists-while-two-releases-run.md) left that unguarded, since a stub in every folder would end it for swarms with no lists. The superblock's later version does as well, and is used only once a folder has superseded values. f4a07a2b reads it.
`TestListsOutliveAMistakenReturnToTheReleaseBefore` now wants that refusal.
