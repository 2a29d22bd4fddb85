# Discarding superseded values raised a false alarm that some were lost

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took discards on links that came and went. No release had it so often.

**Found by:** a tester of the core, on real nodes.

## How it showed

For some seconds a keeper said that values had gone with all their disks, though no node had stopped.

## The cause

A keeper held the others' old answers against how far the list goes now. Since [a discard makes it go further](restored-depot-lists-settled-values-while-its-keepers-are-away.md), all of them seemed to have said that they lacked some.

## The fix

An answer says that a copy is short only if it was short when it was given. One that has been overtaken is asked for again.

## What it cost

One more question to each holder when a list has grown.

## The test

`TestAnAnswerThatHasBeenOvertakenDoesNotSayThatACopyIsShort` in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestAConfirmationDoesNotGoByAKeepersOldWord`.
