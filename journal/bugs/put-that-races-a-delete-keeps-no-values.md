# A put that races a delete is quarantined without the values that it did not change

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took only plain use: one depot puts a document that exists, while another deletes it.

**Found by:** a model testing what users lack, on real nodes. The kind and rank are model-labelled.

## How it showed

A cut-off depot put a file again, unchanged, after the shore had deleted it. Its entry was `{}`, and a retry made an empty document. No read or list had the bytes.

## The cause

A put writes only what it changes, and the delete took the rest, which it had seen.

## The fix

The put's own node adds the rest to its entry, once the delete has reached it. [Journal 620](../620-completing-a-put.md) has the design and its cost. [Some cases are left](put-that-races-a-delete-is-not-always-completed.md).

## The test

`TestAPutThatRacesADeleteIsRestoredWhole` and the rest of `restate_test.go`, in `internal/storage/store`. `lab/bugs/testdata/put-that-races-a-delete-keeps-no-values` stages it on a real depot, leaf and partial leaf.
