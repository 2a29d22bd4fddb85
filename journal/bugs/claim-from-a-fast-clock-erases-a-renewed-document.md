# A claim from a fast clock erased a document that had been renewed, and listed it nowhere

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a claim at a cut-off depot whose clock is ahead, on a document that another depot has renewed, and they must meet after the first deadline but before an epoch holds the renewal.

## How it showed

Four tales with wrong clocks. A hold had been renewed for a day. The claim beat that renewal, as it may, but the old document was not listed, and an epoch dropped it a day later.

## The cause

A takeover lists the old document unless the deadline that finally stands had passed too. That was judged by the takeover's own timestamp, which was months ahead.

## The fix

A takeover now vouches only for the deadline that it went by. If the document turns out to have a longer one, all of it is listed (`State.judgeClearingsOf`).

## What it cost

A document is also listed if a renewal that the claim had not seen had really run out by then.

## The test

`TestAClaimFromAFastClockListsADocumentThatWasRenewed` in `internal/crdt`, and the tale `fast-claim-hides-a-renewed-counter` in `lab/sim`.
