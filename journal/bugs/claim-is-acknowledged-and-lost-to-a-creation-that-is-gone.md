# A claim on an empty key was acknowledged, and lost at once to a creation that had gone

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: a conditional batch must have edited a new document, whose creation then lost while an epoch held it waiting, or was destroyed by damage.

## How it showed

The key read as absent, and every conditional put was taken and quarantined at once.

## The cause

Such a batch defends the creation that it edits. A later writer must say that it saw that creation gone. It left out any that an epoch held, though the epoch had not decided it, and any that it lacked.

## The fix

The writer now lists both kinds. For a batch on several keys, the replay also reads for itself whether a creation has been kept down, from the entries, where it used to go by a list in another writer's record.
As a backstop for the whole class, the store judges each claim before it logs it, and answers 409 `conflict` if it has fallen. The simulator takes that answer for a fault.

The lists `follows`, `dead` and `doubtful` remain. Recording all that a writer had seen would put a dot for every rival depot into each claim on a contested key.

A review reran the reproduction, and saw both tests fail with their fixes undone. In 300,000 stories it found [one write that the backstop would refuse](batch-yields-to-a-takeover-that-it-saw-lose.md).

## What it cost

Nothing.

## The test

`TestAClaimPassesADefendedCreationThatIsGone` in `internal/crdt`, and `TestAClaimThatWouldFallAtOnceIsRefused` in `internal/storage/store`.
