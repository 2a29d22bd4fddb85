# At a leaf, a page says that it is stale while each of its documents says that it is fresh

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes an update that reaches a leaf just as it begins a scan or a query.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

With a pace of 14 s and 32 clients, one page had both marks.

## The cause

`sendPage` wrote each row from its own copy of the view, which `setView` had not marked.

## The fix

It marks the view first.

## The test

`TestAPagesDocumentsAreAsStaleAsThePage`, in `internal/server/httpapi`.
`lab/bugs/testdata/leafs-page-says-stale-while-its-documents-say-fresh` stages it on real nodes.
