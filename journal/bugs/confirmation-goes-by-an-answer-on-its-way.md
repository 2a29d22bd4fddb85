# A list of superseded values could be confirmed as copied by an answer from before its keeper lost it

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took every keeper losing its copy in the moment before `status --wait`, with an answer still on its way.

**Found by:** `TestAConfirmationDoesNotGoByAKeepersOldWord`, which failed once on a very busy machine.

## How it showed

The confirmation said that the list was on two disks, and no keeper had it. With each answer held up for 150 ms, the test failed 26 times in 240.

## The cause

A confirmation forgets what the keepers have said, and waits to hear it again. The answer to an earlier question could arrive just after that.

## The fix

During a confirmation only answers to later questions count. With the same delay, the test failed 0 times in 240.

## What it cost

Up to one more round trip to a keeper. At first it also [raised a false alarm](status-wait-raises-a-false-alarm-of-a-lost-copy.md).

## The test

`TestWordThatWasOnItsWayDoesNotConfirmACopy` in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestAConfirmationDoesNotGoByAKeepersOldWord`.
