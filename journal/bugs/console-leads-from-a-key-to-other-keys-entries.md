# A document's link to its quarantine entries also lists other keys'

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

"1 entry in quarantine" at `booking/1` led to those of `booking/10` too.

## The cause

The link gave the key as a prefix.

## The fix

It asks for that key alone.

## The test

"a deleted key leads to its own entry, which is marked as an increment", in `e2e/console/quarantine.test.js`.
