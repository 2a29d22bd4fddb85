# A removed field came back, unlisted, when another depot saved the document with If-Match

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who removes fields at one depot while another edits the same document by a read and a conditional `PUT`.

## How it showed

One depot removed a member of a set. Another, which had not heard of that, changed some other field and put the document back with its version. The member came back on every depot, and nothing listed the removal.

## The cause

A conditional put ended the document and wrote every field again in a new incarnation. The removal stayed behind in the old one, where the quarantine lists only values. The model followed values alone, and took the copy for a new write.

## The fix

A conditional put of a document that exists is now a plain put with a claim: it writes only what it changes. It claims a path of its own, `everyField`, which includes every field and lies within the key.
So it is a rival of every other claim on the document, and otherwise goes through the same rules as a conditional patch. Claiming the key itself was considered and dropped, since a dozen rules take that to mean creating or ending a document.
The model now gives such a put no values but those that it changes, so a removed value that shows has no excuse.

A review reran the reproduction, and saw the test fail with the fix undone. It found nothing more.

## What it cost

A conditional put no longer replaces a document against racing edits: they merge with it. If it loses, its entry lists what it changed, with `null` for what it removed, and not its whole body.
Taking a key, renewing it by a put and releasing it used to extend one transaction, and now makes two for each round. In return such a put sends only its changes. The formats gain one path.

## The test

`TestAConditionalPutUndoesNothingThatItHadNotSeen` and `TestAConditionalPutIsARivalOfEveryClaimOnItsDocument`, in `internal/crdt`.
