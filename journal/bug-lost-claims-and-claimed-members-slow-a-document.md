# A document with many lost claims, or with claims on ever new fields, costs more to read and write with each

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen to a document with tens of thousands of lost claims that nobody discards, or to one whose members are added and removed with conditions through a long outage.

## How it showed

After 800 conditional patches that each added a member and removed one, a write started from four times as many entries as after 200. So it did after as many lost claims. Each entry costs a fraction of a microsecond in every read and write.

## The cause

The cache abridges only what a later transaction of the same writer has written over. A lost claim is a quarantine entry, which every read counts. A claim on a field of its own has no successor, and a later claim on that field must follow it.

## The fix

Nothing was tried beyond [the abridging](bug-busy-document-with-claims-stops-a-cut-off-depot.md), which leaves these alone.

What is left to try: keep only the count of the lost claims past those that a read names, and only the hashes of removed members' paths. A write that names one of them would then start again with the whole document.

## What it cost

Nothing so far.

## The test

It has none in the ordinary suite. The reproduction is `lab/bugs/testdata/lost-claims-and-claimed-members-slow-a-document`.
