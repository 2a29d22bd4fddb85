# A feed's cursor that was handed out while the disk took no writes gets 410 after a restart

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Only if a node stops while its disk refuses every write, and you followed its change feed meanwhile: you get 410 `cursor_gone` and must read the feed from the start, but no answer is wrong.

## How it showed

The scenario `failing` of `lab/promises` has the kernel refuse all of a node's writes to files, and sometimes kills it meanwhile.
After each of three such kills, the node refused the last cursor that it had handed out. P63 says that a cursor lasts seven days, through restarts.

## The cause

While it cannot write its database, the feed goes on from memory, and notes its progress in 8 MiB that it set aside earlier. That serves for a full disk.
A disk that refuses those writes too leaves no trace of the new cursor, and yet the feed hands it out. `docs/changes.md` admits the same end for changes that do not fit in the 8 MiB.

## The fix

None has been tried. The feed could answer 503 `disk_failed` where it cannot save a cursor, which keeps P63 but refuses a read (P69).
To keep both, a cursor that the node does not know could carry the last saved position, and be served from there. It would also have to name the keys that were reported since then and have gone.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/feed-cursor-from-a-failing-disk-dies-at-restart/run`, which is expected to fail. It needs one node, no root, and a few seconds.
