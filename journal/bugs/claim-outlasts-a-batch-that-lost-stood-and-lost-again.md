# A claim on a version can outlast a batch that it saw, if that batch lost, stood again and then lost again

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It can happen if over eight undecided batches have written to a document, and the verdict on others, which alone wrote one of its fields, changes three times before an epoch.

**Found by:** a model reading the code while it fixed [slow claims](claims-get-ever-slower-beside-plain-removals-and-a-batches-tally.md). The kind and rank are model-labelled.

## How it showed

In a story, and not on real nodes. Two bookings add to a counter, and lose to a rival, so the counter does not show. A claim sets another field. The rival then loses, the counter is back, and a second claim names that version. When the first booking loses to a new rival, that claim stands.

## The cause

The first claim's edition has a witness of each writer's last batch, with the lost ones as exceptions. `editor.restOnVersion` takes exceptions only from fields that show, since a cache may lack the others. So the second claim takes the bookings for ones that the first had rested on.

## What was tried

Taking exceptions from every field passes the reproduction, but each claim then lists every batch that has lost since the epoch. Where one lost in each round, with a field of its own, the values of a claim's entries grew from 456 bytes after 20 rounds to 1,656 after 80. They stay at 92 without it. An annex also takes such fields away, so a busy document would keep the bug.

The witness in a Claim avoids this by speaking only while the same counters show. An edition cannot do as much for all fields, or claims that each add a member would name all the earlier ones. The witness could stop short of each writer's first lost change, but every claim would then name all of that writer's later batches.

## The test

`lab/bugs/testdata/claim-outlasts-a-batch-that-lost-stood-and-lost-again` is expected to fail.
