# The console's retry of two lapsed values of one key leaves the older

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A key lapsed as OLD and then as NEW. A retry of both left OLD, though the dialog promised the latest.

## The cause

It went oldest first, and a bulk retry leaves a document that has other values alone.

## The fix

Each key's latest entry goes first.

## The test

"lapsed values are listed for every depot, and a retry ends on the latest", in `e2e/console/quarantine.test.js`.
