# A depot that has yet to hear of a revocation passes on what the revoked depot writes

**Status:** open

**Rank:** 2, security

**Exposed:** A stolen depot must reach one that is cut off, restored or joining. Its new tokens are void, but its documents, removals and revocations stand.

**Found by:** a model reading the documents against the promises, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Two depots of five were cut off, and the rest revoked one. What it wrote next came back with the other.

## The cause

A revocation closes links. Changes do not say under which certificate they were made, and any depot passes on all that it has.

## What could be done

Tokens are now judged by a cut that the revocation records ([journal 390](../390-a-leaf-and-a-revocation.md)). For documents that is a new verdict, and so a new format: each writer would name its certificate, and a fold would list what lies beyond the cut.
A depot that was renewed while it had a backlog must be able to own that again, or honest writes would be listed. It has not been tried.

## The test

`lab/bugs/testdata/cut-off-depot-passes-on-a-revoked-depots-writes` stages it on real nodes. `TestATokenIsVoidIfItsDepotWasShutOutFirst` in `lab/leafsim` covers the tokens.
