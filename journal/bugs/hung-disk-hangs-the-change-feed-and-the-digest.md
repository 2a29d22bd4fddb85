# On a hung disk the change feed never answered, and four such requests stopped the digest too

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a node with a change feed or indexes, whose disk blocked in place of failing. It ended when the disk answered.

**Found by:** a tester of the clients and connectors, on a real node.

## How it showed

With the file system frozen, scans were answered and writes got 503. A request for a feed that had a change to report got no answer. After four of them, nor did any other feed, or the digest.

## The cause

A feed records what it gives before it answers, and waited for that without limit. It did so in one of four places for background work, which the digest and the census shared.

## The fix

A request for a feed gets 503 `unavailable` once one call to the files has kept it waiting for ten seconds. Later ones get that at once, until the call ends. No cursor is affected. The digest and the census have places of their own.

To go on from memory, as on a full disk, was not tried. The blocked commit may yet reach the disk, and it would hand out more [cursors that a restart forgets](feed-cursor-from-a-failing-disk-dies-at-restart.md).

## What it cost

While the disk hangs all feeds are refused, even those with nothing to report. So they are if a commit takes over ten seconds for any other reason. A sink asks again by itself.

## The test

`TestFeedsAreRefusedAndTheDigestIsGivenWhileTheDiskHangs` in `internal/daemon/derived`.
