# Two depots that retry by filter at once can leave a field with its older value

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes retries by filter at two depots that are out of touch, and hold different entries for one field; the later value is listed as a conflict.

## How it showed

One depot had only a field's new value in quarantine, and another only the old one. The second retried later, and so the old value showed. The runbook says that a retry by filter leaves the latest.

## The cause

A retry in bulk gives way to the later values that it knows to have been retried. Two copies that did not see each other are ranked by the times of their retries.

## The fix

None yet. Both notes have their originals' times, so a read could rank two copies that were made in bulk by those.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/two-bulk-retries-show-the-older-value`.
