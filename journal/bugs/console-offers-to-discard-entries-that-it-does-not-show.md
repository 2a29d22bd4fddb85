# With over 1,000 entries, the console shows none for a later prefix, yet offers to discard them

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A prefix beyond the first listing had no rows, and "Discard all that match".

## The cause

A longer prefix only filtered what had been listed.

## The fix

It lists again unless the listing was whole.

## The test

"a prefix beyond the first listing is found, and only what was confirmed is discarded", in `e2e/console/quarantine.test.js`.
