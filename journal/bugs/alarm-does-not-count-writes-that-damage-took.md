# After damage to both copies of the log, the alarm says only that writes may have been lost, where it could have counted some

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes damage to every copy of some writes that had reached no other depot. The alarm is raised, but understates the loss.

**Found by:** history 2109 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

A depot's log files were missing or replaced, and their mirrors had unreadable pages or had lost their ends. It started twice within five seconds.
Every depot then said that nothing was left to count the lost writes by. The simulator holds that some could be counted.

## The cause

It has not been traced, and no fix has been tried. [Journal 285](../285-what-the-histories-found-after-the-proxies.md) has a case that looks the same.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
