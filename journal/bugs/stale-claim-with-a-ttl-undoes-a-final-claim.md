# A claim from a cut-off depot undid a final claim, by giving the document a time to live

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes claims on single fields of a document, one of which has a `ttl`.

## How it showed

A crane's holder was final. A cut-off depot claimed another field with `ttl=2s`. After the return the crane was absent, and could be claimed again.

## The cause

The patch claimed only the fields in its body, though its deadline takes them all.

## The fix

A conditional edit that sets a deadline claims every field, as a conditional put does. So it loses to any claim on the document that it had not seen.

A review ran the reproduction again, and it holds. It tried no variants.

## What it cost

Two concurrent conditional edits of different fields are now rivals if either has a `ttl`, and one is quarantined.

## The test

`TestAClaimWithADeadlineLosesToAFinalClaimOnAnotherField` in `internal/crdt`.
