# Conditional writes to one busy document got slower with each, until a cut-off depot refused all writes

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It could happen wherever claims on one document were frequent and epochs were not.

## How it showed

At 50 writes a second, bookings that each added to seven totals made a node refuse writes after 332 s. Renewing a hold, taking and releasing a key, and patching two fields in turn all slowed in the same way.

## The cause

Only a chain of claims on the very same fields shared its slots. Every other transaction left entries that each read and write resolved again.

## The fix

The cache keeps the document abridged, as in [the last bug](plain-batches-stop-a-cut-off-depot.md). A claim may yet fall, so the abridged form is used only while three things hold:

- No transaction that it relies on has fallen. The replay keeps a log of falls, by key (`crdt/replay_falls.go`).
- No entry has come that bears on what was left out, such as a set of a counter whose parts were added up.
- The write in hand names nothing that was left out. The oldest kept entry of each sort is marked, and a write that comes to it starts again with the whole document.

A claim used to rest on every unconditional edit of its fields that a batch had ever made. It now rests only on each writer's last of a kind, and on every increment that may fall.

A review tried nine more patterns, and all of them from two depots in turn, and each stayed flat. It found [two small differences](abridged-document-gives-other-writes.md) from the whole document, and that a busy document [must still fit in memory whole](busy-document-must-fit-in-memory-after-a-restart.md) at a fold or after a restart.

## What it cost

The node stayed at 14 to 18% of a busy machine's core for the reproduction's 420 s. With one total it stayed at 11 to 16% for 900 s, where it used to refuse writes after 736. When an old transaction falls, its documents are read whole once more, while other writes wait.
Claims that have lost, and claims on ever new fields, [are not abridged](lost-claims-and-claimed-members-slow-a-document.md).

## The test

`TestClaimsOnABusyDocumentCostNoMoreAsAnOutageGoesOn` (eleven patterns) and `TestAnAbridgedTotalIsReadAgainWhenItsPartsMatter`, in `internal/storage/store`.
`TestAnAbridgedDocumentReadsAndWritesAsTheWholeOneDoes` in `internal/crdt` requires the same reads and the same entries from both forms, in random histories. It allows for two kinds of name that have no effect on any value.
