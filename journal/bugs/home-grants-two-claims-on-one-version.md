# In a zone, a version still returns when a claimed field is released, so the home grants two claims on it

**Status:** open

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: C15, one node never grants two claims on the same version; docs/formats/rules-merge.md#claims: no version returns once a claim has changed the document.

Two clients read a crane. One claims "holder" with If-Match, and releases it with If-Match. The other then claims on its old version.
Expected: 412. Got: 200.

With --control the key is in no zone.

## The cause

b316b73e is incomplete. A home checks the condition and then makes a plain write, so editor.leaveEdition
(internal/crdt/txn_version.go) finds no claim, and leaves no edition.

## The test

`lab/bugs/testdata/home-grants-two-claims-on-one-version` stages it on real nodes.
