# The console says "No entry matches" of values that other depots keep aside

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Superseded or lapsed values for "Any depot" were only this node's. It said that none matched while it was loading, and after a 503, too. Leaves were in no picker.

## The cause

With no `node`, the API lists this depot's. And the page went on filtering the listing before.

## The fix

It reads every member's list, and names those that it could not read. A listing is dropped when the next begins.

## The test

"a list that a large roster cannot give whole says so", in `e2e/console/quarantine.test.js`.
