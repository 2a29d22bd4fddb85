# A put that changed nothing and raced a delete was not listed, if its depot later retried an entry that had a twin

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took such a put, then a `ttl` on the document, and one entry that both the put's depot and the deleter retried. No value was lost, only the word that somebody wanted the document.

**Found by:** a tester of the fix for [an empty entry](double-retry-and-a-delete-leave-an-empty-entry.md), which caused it.

## How it showed

An epoch held the put and its depot's retry before the delete arrived. The put was then neither shown nor listed. The same happened with no epoch if the depot had also patched a field that its retry then wrote over.

## The cause

Such a put leaves only a Touch. A retry into a document with a deadline writes one too, and a fold wrote that over the put's. It was hidden once the delete had taken the retry's twin, and so were all of its writer's earlier ones.

## The fix

Only the Touches of retries are hidden. While a retry's is its writer's last, a fold keeps it in a slot of its own beside that of any other write (`folder.placeTouch`), and a cache does not thin the one for the other.

## What it cost

A snapshot may have two Touches of one writer in a document, so such documents fold to other bytes.

## The test

`TestAnEpochLetsNoTwinsDeadlineHideAnEmptyPut` in `internal/crdt`.
