# A conditional delete of a hold that had come back was refused, until the next epoch

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a hold that is renewed at one depot, while another, whose clock is ahead, finds it expired and writes the key with no condition; an epoch must hold only the second.

## How it showed

A search of random stories found a conditional delete that lost at its own depot, which a node answers with 409 `conflict`.

## The cause

The epoch had the plain successor standing, so the replay took it to hold the key. The renewal had since brought the hold back and ousted it, and the delete's record did not mention it.

## The fix

The record names such a creation among those that it follows.

## What it cost

Nothing.

## The test

`TestAHoldThatHasComeBackCanBeReleased` in `internal/crdt`.
