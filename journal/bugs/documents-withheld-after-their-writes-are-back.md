# A damaged depot went on refusing documents after a peer had brought their writes back

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took damage to both copies of a write that another depot held, and lasted only until the next step of the repair.

## How it showed
The simulator found a depot that answered 503 `repairing` while its status showed no stranded write.

## The cause
The documents of stranded writes were withheld until a background job released those writes, even if the store already held them.

## The fix
A view withholds them only while it lacks some stranded write.

## What it cost
Nothing.

## The test
`TestNoDocumentIsWithheldOnceItsStrandedWritesAreBack`, in `internal/storage/store`.
