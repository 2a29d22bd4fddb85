# A deleted document came back, unlisted, when another depot saved it with If-Match

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who deletes a document at one depot while another saves it with a conditional `PUT`.

## How it showed

One depot deleted a booking, and another put it with `If-Match`, in either order. The booking was back everywhere, and the quarantine was empty.

## The cause

The put ended the old incarnation and created a new one. The delete ended only the old one.

## The fix

The put now writes into the document that it found: see [the entry on removals](removal-vanishes-under-a-conditional-put.md). The delete wins, and the put is listed as `deleted`.

A review reran the reproduction, and saw the test fail with the fix undone.

## What it cost

Nothing more than that entry says.

## The test

`TestAConditionalPutUndoesNothingThatItHadNotSeen`, in `internal/crdt`.
