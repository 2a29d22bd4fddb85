# The console says that an epoch holds a document which only its home has

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A zone's document at its cut-off home had "A committed epoch holds all of it".

## The cause

In a zone, `final` means that the home has granted it.

## The fix

It says that.

## The test

"a grant is not said to be in an epoch", in `e2e/console/edits.test.js`.
