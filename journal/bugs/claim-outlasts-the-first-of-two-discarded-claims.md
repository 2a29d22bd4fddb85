# A late claim on a lost claim's version stands, if that one and a later claim of its depot have been discarded, and sixteen in all since

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a depot that claims one field on the version of another's provisional claim, and stays away until that claim and a later one of the same depot on that key have lost, been discarded, and passed an epoch. Sixteen discards on that key must have followed the first.

**Found by:** a model that was fixing the merge, by reading.

## How it showed

The claim that relied on the loser stood, and nothing was listed.

## The cause

A snapshot keeps only a document's last sixteen discards, and each writer's last (`folder.settles`). It then cannot tell the earlier claim from one that stood and was written over.
By reading, a claim likewise outlasts the first of one writer's two provisional removals, if the second named no version: it rests only on each writer's last edition.

## What has been tried

Until format 10, two discards were enough. It keeps the last sixteen too (`folder.recentDiscards`), which mends that case (`TestAClaimFallsWithTheClaimsThatWroteItsVersion`) but only moves the bound.

## What is left to try

To keep every discard would end it, and let a contested key grow for good. To fell the late claim when in doubt would fell some that had no rival. Each discard could be kept until all members have passed its epoch.

## The test

`lab/bugs/testdata/claim-outlasts-the-first-of-two-discarded-claims` is expected to fail.
