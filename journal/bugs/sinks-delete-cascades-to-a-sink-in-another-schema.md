# A sink's delete cascaded to a live document's row, if that row's sink used another schema

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took two sinks in different schemas of one database, and a foreign key between their tables with `ON DELETE CASCADE`. The row came back without the columns that the office had added. No document was lost.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

One batch moved a booking and deleted its old ship. The ships' sink deleted the booking's row with the ship's.

## The cause

[The guard against cascades](sinks-delete-cascades-to-a-live-documents-row.md) looked sinks up in `tideline_sinks`, and each schema has its own.

## The fix

It guards every table in the database that has a sink's columns `key`, `doc` and `pass`.

## What it cost

A delete also waits for an office's own table that happens to have those three. The query now goes through the catalogue of columns, which has not been measured.

## The test

`TestSinksDeleteDoesNotCascadeToASinkInAnotherSchema` in `e2e`.
