# After damage, a cut-off depot answers writes to a document as if its own earlier writes to it had never been

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes damage to another depot's write in the log of a depot that is cut off, and that has edited the same document. `f4a07a2b` has it too.

**Found by:** a model that checked its record of Redis and HTTP requests under faults, on real nodes. The kind and rank are model-labelled.

## How it showed

Reads of the document got 503, as D9 promises. But `HINCRBY` gave 1, 2, 3 and then 1, `DEL` answered 0 and the key stayed, and `If-None-Match: *` was granted, which put the real document in the quarantine.

## The cause

Only a client's view refused a document in which one of the depot's own writes waits for a lost change. A write resolved the same document with no such check.

## The fix

Both make the same check, `view.CheckOwed`. Each step of a write makes it before it looks at its document, so a condition, a read in a `MULTI` and a plain edit all get 503 `repairing`.

## What it cost

Such a document takes no writes until the lost change is back, or an epoch has listed the write. A step makes one more pass over the entries of a document that has claims. With a guarded field from each of 600 writers that took 19 to 25 µs, beside 14 to 17 µs to resolve the document, on a busy machine. A document with no claims costs nothing more.
A partial leaf is left out. The refusal there also hit writes that waited for a creation which it had dropped, and failed `TestLeafShowsWhatItsUpstreamDoes`. Damage at a partial leaf was not staged.

## The test

`TestADocumentThatCannotBeReadForDamageTakesNoWriteEither` in `internal/replica`. `lab/bugs/testdata/damaged-depot-judges-writes-as-if-its-own-had-never-been` stages it on real nodes.
