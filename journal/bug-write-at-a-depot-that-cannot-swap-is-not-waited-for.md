# A depot says that it is fresh, while a write from before its return is held up at a depot that cannot adopt the new epoch

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a depot with a write that no other has, which restarts with a failing disk just as an epoch is committed. The others are a majority, and say that they are fresh without that write. Nothing is lost.

**Found by:** the simulator, in history 4182 at `7bc3ddb`.

## How it showed

b took a write while it was cut off. a regained a majority through c, which was in touch with b for a second before b stopped. An epoch without the write was committed. b came back with a disk that could not adopt it, and a then answered as fresh. Only b had the write.

## The cause

It has not been traced. Nodes on different epochs trade no changes, so b could not hand the write over. a's proof that it had caught up seems to have been completed without b.

## The fix

None has been tried. The two could stay stale while a neighbour on an older epoch has changes that they lack, but a depot with a failed disk would then keep the swarm stale until it was mended.

## What it cost

Nothing so far.

## The test

History 4182, which `lab/sim/testdata/open.txt` expects to fail, and which `lab/bugs/testdata/write-at-a-depot-that-cannot-swap-is-not-waited-for` plays. A change to a protocol may turn that seed into another history, so it still needs a script of its own.
