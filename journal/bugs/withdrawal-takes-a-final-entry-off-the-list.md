# A quarantine entry that is `final` leaves the list by itself, if its depot has meanwhile listed the value as superseded

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a value that loses to a later one, and a delete by the winner's depot that had not seen it. The loser's depot must set the value aside before it hears of that delete, and after an epoch has taken the value. Look for it among that depot's superseded values.

**Found by:** one of 2,000 random tales, from seed 9000. The kind and rank are model-labelled.

## How it showed

An epoch listed c's value as `deleted`, in a final entry. When c's withdrawal of that value arrived, the entry went. The tale fails at `66b71402` too.

## The cause

By reading, a withdrawal removes the value wherever it lies, and its depot cannot know that a delete has quarantined it.

## What failed

A trial let no Removal that an epoch lacks take a value from a document whose delete an epoch holds. The tale passed, but the next fold took the entry all the same.

A second trial gave a withdrawal a mark, and let none take a value that the epoch holds together with its document's delete. Reads and folds both applied that before `Prune`. The tale passed, and so did the tests of withdrawals in `internal/crdt`. It was not kept, for three reasons:

- The mark must say which value is withdrawn, since a context also names what that value had replaced. The trial put that in the entry's time. But by reading, the codecs count on one time for each change, and guess it from the change's number.
- A sift withdraws values too, and has no entry in the document to bear a mark. By reading, the bug would stay for those.
- The value is then on two lists, whose retries are not twins. And a depot that held both the withdrawal and the delete sees the entry appear at an epoch that had only the delete.

## What is left to try

The mark could be the Removal's value, at some bytes for each withdrawal. The value's depot would have to take it off its own list when it finds it in the quarantine.

## The test

`lab/bugs/testdata/withdrawal-takes-a-final-entry-off-the-list` tells the tale, and is expected to fail.
