# The console discards entries that came after the operator was asked

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

One more race was staged while "Discard all 1,050?" was open, and 1,051 went.

## The cause

The question counted by a filter, and the discard then applied the filter again.

## The fix

It lists the entries before it asks, and settles those by id, as it does a selection. That costs a request for each entry, five at a time, where one took a thousand. For very many, `tideline quarantine` is quicker.

## The test

"a prefix beyond the first listing is found, and only what was confirmed is discarded", in `e2e/console/quarantine.test.js`.
