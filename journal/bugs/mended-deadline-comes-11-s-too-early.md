# A depot that moves a deadline can bring it 11 s too far forward

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a cut-off depot whose fast clock was then set far back, and a restart. A hold that it had granted could end up to a minute early.

**Found by:** history 8472 at `944c8e32`. The kind and rank are model-labelled.

## How it showed

A depot brought the deadline of a lease forward by 2,834 s, which was 10.8 s too far.

## The cause

Its clock was 2,823.5 s fast, and was then set back by years. So it went by its epoch's time plus what had passed since its start, which is sure to be slow, and noted the leap to that as the clock's error.
A running node takes back the difference when that doubt ends. But its record did not say that the last reading was doubted, and a gap of under a minute across a reboot counted for nothing.

## The fix

Whatever lies between a doubted reading and the next one may be that reading's error, across a restart too. The record already shows the doubt, as a reading that is not `ranUntil`, so its bytes are the same.

## What it cost

After such a reboot a hold can last longer by the time for which the machine was off. No write does more work.

## The test

`TestATimeThatHasSurelyPassedBringsNoDeadlineTooFarForward` in `internal/replica/walltime` fails without the fix, with a reboot and without.
