# The console discards every depot's entries while its picker names one

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A depot was picked in Outcome. The quarantine's picker then named it, but the list and the discard covered all depots.

## The cause

The pages share one `select` element. Once a user has picked, the attribute `selected` no longer decides what it shows.

## The fix

Each drawing sets the element's own selection.

## The test

"the picker names no depot that the list is not narrowed to", in `e2e/console/quarantine.test.js`.
