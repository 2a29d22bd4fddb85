# A lost majority: a new swarm that descends from the old

**Status:** in use, as `tideline refound`. See [the runbook](../docs/runbooks/lost-majority.md).

**Summary:** if most voters are gone for good, the survivors can never agree on another epoch. Forcing one could fork the swarm, should the others return after all.
So a survivor founds a new swarm whose first epoch descends from the old one, and the other survivors cross over by an ordinary rejoin, keeping their writes.

2027-01-04

## The problem
Only a majority of an epoch's voters can change the voters. If it is gone, the survivors can write and sync for ever but
never compact. They may be on different epochs, cut off from each other, and each hold the only copy of some writes.
And "gone for good" is an operator's guess: the dead may come back.

## Options
The first three were rejected on paper; only the last was built.

- **Export, and `init --import`.** This loses conflicts and the quarantine. Worse, a second survivor has no way to say what
  only it has, so its increments are lost or count twice.
- **Force the next epoch with fewer voters**, as etcd's `--force-new-cluster` does. The survivors would follow unaided. But
  the old majority can commit a second successor of the same epoch, and each side floods its newest epoch to the other:
  an old depot that lagged would follow whichever it met first. That breaks "one successor" just when the guess was wrong.
- **Let the quorum shrink after a long silence.** A long partition looks the same from both sides.
- **A new genesis, on a manifest that lists the old epoch as its parent.** The mesh already refuses another genesis, so
  the two chains can never meet, and each keeps its promise. A survivor given the ticket (`serve --follow`) announces the new
  genesis, and from there it is an ordinary rejoin: fetch the difference, keep the overlay. Entries do not depend on epochs, so
  conflicts, counters and the quarantine needed no code at all. The price is one setting at every survivor.

## Details that mattered
- **The first epoch folds nothing.** The first idea was to fold the founder's overlay into it. Keeping the parent's cut
  and ranges instead copies no data (0.1 s for 500,000 documents, on a shared and busy machine), and makes the
  likeliest mistake harmless. If a survivor turns up on a later epoch, that epoch contains all of ours, so one can refound
  again from there.
- **The ticket carries the epoch's number**, so a depot that is too far ahead refuses at start, and says what to do. Otherwise it
  would advertise an old-swarm epoch as the new swarm's newest.
- **The founder is the only voter**, as after `init`, so nobody types a list. The roster would have given the dead their
  votes back at the next epoch, so refounding clears everyone's wish to vote, and the living renew theirs. Marking them
  removed would have been simpler, but removal is for ever and some are only late.

## What it cannot do
If both sides compact after the split, neither cut contains the other. A snapshot has forgotten its removals and pooled its
counters, so two of them cannot be merged exactly. The follower then refuses with an alarm and keeps its data, and the
runbook says to hold off compaction while any survivor's epoch is unknown.

## Evidence
`internal/node/refound_test.go`: seven voters, of which three survive on three epochs with writes made alone, one following
two compactions late; the old majority returning and passing the new swarm's epoch; the wrong founder; and the refusal
above. The runbook runs against five real processes.

Backups rest on the same fact, that any old replica can rejoin. With 500,000 documents and 50,000 more puts beyond the epoch,
a backup took 3.4 s during an import and was 408 MB; restoring took 5.4 s and verifying 3.0 s. After another 30,000 puts and a
compaction, the depot seeded from it fetched 28 MB, where a data folder is 310 MB.
