# The console's "Retry all that match" deletes a document, though its dialog has just said that the delete will stay listed

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use, with over 1,000 entries under a prefix.
Promise: Q8 (docs/formats/rules-api.md#retrying-an-entry), "A retry by filter never deletes a document", and the dialog's own words.

crane/1 has one entry, a release that lost to Bea's claim. 1,000 longer keys have entries too. The operator follows the document's
link to its entries, and presses "Retry all that match". The dialog says that in a dry run that entry stays.
Expected: it stays. Got: Bea's hold is deleted on every depot.

## The cause

947cf851. settleAll (internal/server/console/static/quarantine.js) forecasts a retry in bulk, but settleEach sends
?bulk=true only if there is more than one entry. With --control the operator cancels.

## The fix

"All that match" is a bulk action, however few they are.

## The test

The reproduction is the only test.
`lab/bugs/testdata/console-retry-of-all-deletes-a-document-that-it-said-would-stay` stages it on real nodes.
