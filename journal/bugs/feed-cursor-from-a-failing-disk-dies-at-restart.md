# A feed's cursor that was handed out while the disk took no writes gets 410 after a restart

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Only if a node stops while its disk refuses every write, or is full and has given over about 150,000 documents by change feeds: you get 410 `cursor_gone` and must read the feed from the start, but no answer is wrong.

**Found by:** the check of the promises, on real nodes.

## How it showed

The scenario `failing` of `lab/promises` has the kernel refuse all of a node's writes to files, and sometimes kills it meanwhile.
After each of three such kills, the node refused the last cursor that it had handed out. P63 says that a cursor lasts seven days, through restarts.

## The cause

While it cannot write its database, the feed goes on from memory, and notes its progress in 8 MiB that it set aside earlier. That serves for a full disk.
A disk that refuses those writes too leaves no trace of the new cursor, and yet the feed hands it out. `docs/changes.md` admits the same end for changes that do not fit in the 8 MiB.

## The fix

None has been built. To honour the cursor, the node must later name every key that it gave and that has gone since. It could write none of them down, and a fold forgets deleted keys. These ways were worked through:

- **Refuse where the cursor cannot be saved.** That keeps P63 and breaks P69, and would bring back [the refusals on a full disk](full-disk-refuses-the-change-feed.md).
- **Carry the keys in the cursor.** That would pass the reproduction, but a request has room for some hundreds of keys, and a busy feed gives more between two requests.
- **Work the rows out at the next start,** from the view that the node starts with, as a bypass does. The node cannot know that it must, so it would do so for every feed at every start, before its first swap. That still misses a feed that was begun on the failing disk.
- **Keep the names of all deleted keys for seven days,** whether or not any feed exists. That would do, and undoes a part of what compaction is for.
- **Give the changes, but hand back the old cursor.** The next start would serve it, and miss a key that was given and has gone since. That turns a 410 into a wrong answer.
- **List every key afresh, with a tombstone for each that the overlay still knows.** That needs nothing saved, and would pass the reproduction. But it holds only until the next epoch, and only if the restart has lost none of the peers' changes.

The names must be in the cursor or on the disk. For a feed that was begun on the failing disk, the next start cannot even know that it exists, so only the fourth way is a whole fix.

Meanwhile the node errs on the safe side. It answers 410, and never serves a cursor that it cannot vouch for.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/feed-cursor-from-a-failing-disk-dies-at-restart/run`, which is expected to fail. It needs one node, no root, and a few seconds.
