# Restoring a backup to recover a lost write leaves the replicas different, and the next epoch drops the write again

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** If damage has destroyed both copies of a write and its depot has been back in touch, do not restore a backup into the swarm to recover it: read it from the backup elsewhere, and enter it again.

## How it showed
Five minutes after the restore, all three depots were current with equal clocks, and one showed the write. The next epoch took it away and listed nothing.

## The cause
A hole is filled with an empty span under the lost changes' own numbers. Nothing marks those numbers as filled, so a node that has the real changes looks level with the rest.

## The fix
There was no time to try it. What is left to try: record each filled range in the depot's report on the roster, and keep it after the alarm is cleared. A node that finds real changes in such a range takes them out of its overlay, and writes them again under its own writer as quarantine entries.
That needs a way to drop a range of one writer from the overlay, and a new reason in the quarantine.

## What it cost
Nothing yet.

## The test
There is only the expected failure. The reproduction is `lab/bugs/testdata/restoring-a-lost-write-splits-the-replicas/run`.
