# A quarantined increment looks like a value that a retry would set

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

An entry of 5 stood beside a counter of 200, under words that promised to write it over that. The retry gave 205.

## The cause

The API's entry did not say which of its numbers are increments.

## The fix

The entry has `increments`, and the console marks those "to add".

## The test

"a deleted key leads to its own entry, which is marked as an increment", in `e2e/console/quarantine.test.js`.
