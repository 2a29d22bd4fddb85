# A read error that passes destroys, for good, all the lapsed values that an epoch took at a depot which is the whole swarm

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. At a depot that is the whole swarm, one second of EIO on the spool just after an epoch's vote makes the node delete that sound file, and all 5,000 lapsed values are gone for good from a list that answers 200.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: D14, "A file that the disk refuses to read is kept and tried again, so an error that passes costs nothing"
  (docs/formats/rules-swarm.md#disks). K7, a lapsed value stays for a week (docs/promises.md#lapsed-values). K5, a short list never passes for the whole.
What a user does: runs one depot. 5,000 bookings expire, and are listed as lapsed. An epoch is made. For a second just after its vote the disk
  answers EIO to reads of one file, lapsed/*.whole. No byte is damaged.
Expected: the node reads the file again, and lists the 5,000.
Got: it deletes the sound file, which is the only copy. The list answers 200 with no entry, also after a restart. Until that restart the alarm
  says "Other depots' copies take their place, if there are any"; after it there is none, and never `list_lost` or `writes_lost`.

## The cause

readAt in internal/protocol/lapsed/spool.go turns one refused read into vfs.ErrDamaged, and Keeper.start (lapsed.go) never repeats a job
  after that. Keeper.add (listing.go) sets `added` and `harmed`, and Keeper.seeToOthers then removes the spool "so that the next custodian leads",
  without asking whether there is one. Keeper.load does the same if the error meets the index.
Shown in 3 runs of 3. With --control the reads succeed. The node is paused for a moment, only so that the error can be aimed. It needs strace.

## The fix

A refused read of a committed spool is no longer damage. The readable blocks are listed, and the rest are tried again at growing intervals. Meanwhile the list is refused, and other custodians take the node's place. A candidate's spool is still deleted, since the node then folds again.

## The test

`TestASpoolThatCannotBeReadIsKeptAndReadAgain` in `internal/protocol/lapsed` fails without the fix.
`lab/bugs/testdata/passing-read-error-destroys-a-lone-depots-lapsed-values` stages it on real nodes.
