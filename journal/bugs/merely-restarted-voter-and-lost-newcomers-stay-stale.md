# With a voter and two newcomers lost, two voters of three stay stale after a mere restart of one's process

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a small swarm that loses a voter and two depots that have joined since the last epoch, and a restart of one that is left. They serve, marked stale, until an operator runs `tideline members vouch`.

**Found by:** a model testing the fixes to stalls on real nodes. The kind and rank are model-labelled.

## How it showed

Both stayed stale for the 150 s that were watched. That breaks P31.

## The cause

The voters go on without lost newcomers only with a quorum of sure voters, and any restart makes a voter unsure. [The limit](restarted-voter-and-lost-newcomers-stay-stale.md) holds only where the witness outside the disk is lost, as after a reboot.

No fix has been tried. The witness is not renewed with each vote, so a disk that is put back by a few seconds may keep it and yet forget one. It would have to be, before the vote could rely on it.

## The test

`lab/bugs/testdata/merely-restarted-voter-and-lost-newcomers-stay-stale` stages it on real nodes.
