# After damage to both copies of the log, the alarm says only that writes may have been lost, where it could have counted some

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes damage to every copy of some writes that had reached no other depot. The alarm is raised, but understates the loss.

**Found by:** history 2109 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

A depot's log files were missing or replaced, and their mirrors had unreadable pages or had lost their ends. It started twice within five seconds.
Every depot then said that nothing was left to count the lost writes by. The simulator holds that some could be counted.

## The cause

A write had failed after it reached one of the log's two files. The next start could not flush, and `noteEndIn` recorded how far the log had got only if both files ended alike. So its superblock told of none of the acknowledged writes, and damage then took both files. [Journal 285](../285-what-the-histories-found-after-the-proxies.md) has a case that looks the same.

## The fix

The start records the last write that both files tell of. That costs nothing.

## The test

`TestThoseWritesAreCountedThoughALaterOneReachedOnlyOneFile` in `internal/storage/store` fails without the fix, as history 2109 does at `66b71402`.
