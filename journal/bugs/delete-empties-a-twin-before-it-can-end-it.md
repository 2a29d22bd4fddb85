# A delete that arrives ahead of the retry that it took leaves another depot's restored document empty

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took two depots that restored one deleted document, and a delete of the one's copy that reached the other before that retry did. The document showed as `{}` until the retry came.

**Found by:** a developer, in the random tales of retries.

## How it showed

`go test ./lab/sim -run TestTalesOfRetriesWithDeadlines -seed 600001 -tales 9000` failed once. Depots A and D retried one entry, and B deleted the document that D had restored. A got that delete alone, and answered with an empty document, which nobody had written.

## The cause

Such a delete does two things to A's twin. Its [farewells](removal-is-undone-when-its-retry-falls.md) take the values, and its End ends the document. The End needs D's retry, to know what that was a twin of, but the farewells did not wait for it.
They were meant to wait while the copy's document was an orphan. But a document that has a plain End counts as deleted, even before its creation has come.

## The fix

A farewell waits until the creation of the copy's document has arrived. That of a delete also waits for every retry that the delete took, since the retry may have gone into a document that has arrived already. So the delete takes effect whole.

The model was right to refuse this. But it also refused the same story with the removal of a field, where the write does take effect whole, and the documents say that it takes the twin. It now allows that, and still not a delete.

## What it cost

Until the other retry arrives, the twin shows, or is listed as `deleted` if it lies in the deleted document.

## The test

The tales `delete-comes-before-the-twin-that-it-took`, `delete-is-folded-before-the-twin-that-it-took` and `delete-is-folded-before-the-twins-creation` in `lab/sim`. The model's new rule has `removal-comes-before-the-twin-that-it-took`.
