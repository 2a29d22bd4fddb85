# A plain write to a lease that several cut-off depots claim can end neither shown nor listed

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It has shown in one simulated history. It took a key with a `ttl` that three depots kept creating and claiming while out of touch, and a plain patch that created it too.

**Found by:** history 2724 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

Depot d found the key absent and patched it, with no condition. Depots a and b had claims on it that d had not seen, or had seen lose. The key was absent again at d nine seconds later, and d claimed it.
After the epoch that folded all of these, the patch's value was gone, and was not among the lapsed values.

## The cause

The value was in every later snapshot. No epoch ended its document, or any other of that key, since a retry by a third depot waited for a change that never came. A fold expired nothing while any transaction on the key waited, as that might be a renewal. Not even a discard of the waiting write ended that.

A node lists such hidden values as lapsed, but they never became `final`, and the model asks for the final ones. So nothing was lost, but the key kept every document that it had had.

## The fix

From format 10 on, a client's waiting write holds up expiry until it is retried or discarded. A retry, which may not be listed, does so only until its own deadline, or for a day if it lifts one (`State.awaitsAWrite`). A fold looks once more through the entries of a key on which something waits.

## The test

`TestAWriteThatWaitsForGoodDoesNotKeepADocumentFromLapsing` in `internal/crdt`.
