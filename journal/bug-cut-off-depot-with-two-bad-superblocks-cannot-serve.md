# With both superblocks damaged, a cut-off depot will not start

**Status:** open

**Rank:** 3, broken promise

**Exposed:** If both copies of the superblock are damaged while a depot is cut off, it serves nothing until its link returns; no write is lost.

## How it showed
The node exited with 7. With another depot's superblock, which named a newer epoch, it answered 503 to everything.

## The cause
Nothing else says which of the snapshots on the disk was adopted.

## The fix
There was no time to try it. What is left to try: build a superblock from the oldest snapshot that the tables follow on from, and take the other files as found. The depot must then abstain from voting, and it must not be taken for one that had finished joining.

## What it cost
Nothing yet.

## The test
There is only the expected failure. The reproduction is `lab/bugs/testdata/cut-off-depot-with-two-bad-superblocks-cannot-serve/run`.
