# A refound on a backup that was taken just after an earlier refound makes no new swarm, so one epoch gets two successors

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of kept values and of the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a refound, a backup before the next epoch, and later a restore of it at the same depot and another refound.
Promise: B2; BK11, the old swarm and the refounded one exchange nothing; backup.md, "If every depot is lost, restore one and refound from it".

Expected: a new ticket, and `other_swarm` when a lost depot turns up. Got: the old ticket, a second epoch 4 in the same swarm, and the alarm `fork`.

With --control the backup is taken one epoch later.

## The cause

900c118d. replica.Refound takes any folder on a refounded swarm's first epoch for a repeat of the same command, a restored one too.

## The fix

Only a folder that is known to be the one that its node last ran on repeats its ticket. A restored or copied one founds another swarm. So does one whose machine has rebooted, since an image that was put back looks the same.
There a second run raises the epoch's number again, which can give [a false alarm](refound-beyond-tells-a-later-survivor-that-it-has-forked.md). A snapshot that has the machine's memory too still passes for the original.

## The test

`TestRefoundingFromABackupOfAFirstEpochMakesAnotherSwarm` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/refound-from-a-backup-forks-the-swarm` stages it on real nodes.
