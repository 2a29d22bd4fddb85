# One superseded value that did not compress stopped its depot's list from being copied or read elsewhere, with no alarm

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** A depot at which a value of nearly 1 MiB of dense text had lost a race.

## How it showed

Another node's request for the list waited 20 s and got 503. Nothing after that value was ever copied.

## The cause

A page carries at least one whole value, and a message that did not fit one frame was dropped without a word.

## The fix

Requests and answers travel in pieces of 128 KiB. A copy that has failed for a minute raises an alarm, and nothing is withdrawn until it succeeds.

## What it cost

A page that is longer than one piece once compressed takes one more round trip for each. A node holds up to 16 MiB of such messages.

## The test

`TestAValueLongerThanAFrameIsCopiedAndRead` and `TestAListThatCannotBeCopiedRaisesAnAlarmAndConfirmsNothing` in `internal/daemon/node`.
