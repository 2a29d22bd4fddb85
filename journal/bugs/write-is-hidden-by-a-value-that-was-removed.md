# `Tideline-After` showed a removed value in place of the write, or left out an object that a patch had asked for

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Readers at another depot, while a third depot's change was on its way, if some clock was ahead or a patch named an object that was there already.

## How it showed

A depot whose clock was ahead wrote a field, and the field was removed. Another depot then wrote it. A reader that lacked only the removal showed the old value, and was not told to wait.
And after the patch `{"b": {}}`, which found that a third depot had made `b` an object, a reader showed no `b`, or its old value. Both came from random stories.

## The cause

A receipt named nothing for a field that the write itself set, as if a new value always won. For a patch it looked only at the fields that were to be removed.

## The fix

A receipt names the removal of any value that is not older than the write. For a patch it also names what the objects on its paths rest on, and the removals beneath a field that it replaces.

## What it cost

A patch of a nested field may name one more writer.

## The test

`TestAValueRestsOnTheRemovalOfALaterOne` and `TestADepotThatHasAWriteWholeShowsItsOutcome` in `internal/storage/store`.
