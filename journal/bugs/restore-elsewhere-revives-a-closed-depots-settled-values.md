# Restoring any depot lists a closed depot's settled values again, if that list took a new edition after the backup

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A swarm in which a depot was restored from a backup while another was closed or away, whose disk had been replaced since that backup.

**Found by:** a tester of the fixes to superseded values, on real nodes

## How it showed

After the nightly backup a depot got a new disk. One of its superseded values was discarded and one written over, and it was closed. Another depot was then restored by the runbook. Every node listed both values again, and a retry by filter wrote one over a newer value.

## The cause

The restored depot announced the backup's old edition of the list. An absent owner's list was the union of its editions' values, without their records of what had left, and keepers compared only copies of one edition.

## The fix

One rule now holds everywhere (`superseded/sameplace.go`): the record that a value has left is true of every list, edition and backup, and takes that value away wherever it meets it. Nothing is dropped because a copy lacks it.

A list that is read from several editions is joined by that rule, so the answer is right from the moment that the old edition is announced. The keepers of all of an absent owner's editions also compare their records, so it stays right when the newer edition has had its time.

A keeper that is restored with an old copy of the present edition answers from it until it has asked a fellow, which it does as soon as one is in touch. Until then it lists too much, which is the safe side.

## What it cost

While an absent owner has several editions, each keeper asks the keepers of the others once a minute too, and a page of the list may come short or empty, with a `next`.

## The test

`TestABackupsOldEditionDoesNotReviveAClosedDepotsSettledValues`, in `internal/daemon/node/settled_test.go`. `TestEditionsTogetherListNoValueThatOneKnowsToHaveLeft`, in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestABackupsOldEditionDoesNotReviveAClosedDepotsSettledValues`.
