# A hold ends early if its depot's clock is set back, and is put right only after a reboot

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a cut-off depot that had granted a hold, a leap back of its clock, and a reboot before the clock was mended.

**Found by:** history 7160 at `a3ebea9b`. The kind and rank are model-labelled.

## How it showed

A depot granted a lease by a right clock. That was set back by 21 minutes, the power failed, and the clock was mended. The depot then brought the lease's deadline forward by those 21 minutes.

## The cause

Deadlines follow a leap back, and follow the leap that undoes it. But `record.follow` reaches only the writers of the present boot, and `reconsider` left all such accounts to it.

## The fix

Any leap ahead, or gap across a reboot, counts against a leap back that an earlier boot's deadlines have followed.

## What it cost

A hold that a fast clock had set, and that had yet to be brought forward at the reboot, can last longer by the time for which the machine was off. No write does more work.

## The test

`TestALeapBackThatIsUndoneAfterARebootBringsNoDeadlineForward` in `internal/replica/walltime` fails without the fix.
