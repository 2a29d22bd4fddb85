# 275. A partial leaf keeps other writers' rows apart, and is told the verdicts

Status: in use. A partial leaf's store has an *extract* of the epoch and the leaf's own changes. Other writers' rows and their verdicts lie in a *told layer* beside it, which a *refill* replaces in one step.

## The problem

A ship that needs 1% of the keys paid for all of them, and held all of them. But a share of the entries does not mean the same by itself. A verdict can depend on any key, and a fold on every verdict.
In a trial, a store that was given its share's rows and the records that name its keys ended wrong in 157 histories of 300. One that was told the verdicts was never wrong in 1,500. That trial had no disk, no link, and no sifts.

## Where other writers' rows go

| Option | Why not, or why |
|---|---|
| In the store's own overlay and log, as filtered spans | An overlay ignores rows beneath its clock, so wider prefixes cannot be added, and nothing can be taken out. To replace it means rebuilding the leaf's own changes too, in step with the superblock. And any path that hands in or backs up changes could pass on a span with holes |
| In memory only, or in one map | An hour of a 1% share is a million changes, and a swarm without a majority has no epoch for days |
| **A second overlay, joined to each view** | About 40 lines in package overlay. Nothing of the leaf's own is ever rewritten, and a filtered span cannot leave, since the store does not have it |

Because the layer can be replaced, one mechanism serves for a new epoch, other prefixes, damage, an upstream that has lost changes, and an update too large for one part.

It also serves for sifts. The first plan was not to send them, and to let their values show as conflicts until the next epoch. But a sift can take back whole claims, and then a leaf would differ from its upstream for an hour.
A filtered sift would need a rule of its own, since it names paths and keys. So the upstream refills the layer when a sift reaches something that it has sent. That is rare: with the rule switched off, none of 150 random histories failed, and it needed a test of its own.

## The extract

- **The epoch's own ranges and differences** cannot be sent. A range ignores prefixes, and its difference leans on the manifest's paths and phrases, which are other keys' bytes.
- **An extract built at the upstream,** and fetched as any epoch is, would take it 16 MB of disk for each leaf.
- **A stream of changed fields, from the stamps,** needs no state there. The leaf builds a snapshot from it, reads that back, and compares its hash. That was chosen.

The leaf writes the whole extract each time, where a fold would share what has not changed. That keeps it clear of the fold's code, and leaves no byte of a prefix that it has lost.

The hash is of the content, and not of the stored bytes. It uses each document's stored hash of its long values, so the upstream reads no cold part for it.

## Its own transactions

A plain batch is a transaction too, of the kind that only waits. The store's judge stays in place and meets just those, since no other record is sent. A ruling from the upstream overrides it. So the commit path has no second form.

## Checks

2,500 random histories on real stores made 58,703 comparisons of a leaf with its upstream, after 25,221 refills. They had claims, batches across the boundary, counters, deadlines, 36,252 retries and discards, 7,239 sifts, spent claims, withdrawals, crashes, broken links and changes of prefixes and of format.
One differed: a cached read lacked the id of a quarantine entry, which a scan of the same view listed. The leaf's rows and verdicts were right, and the cache's abridged form of the document was not.
