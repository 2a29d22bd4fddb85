# A click on another document drops what the operator has typed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The draft was gone, with no question.

## The cause

Every navigation dropped it.

## The fix

It asks first.

## The test

"a click on another document drops no draft unasked", in `e2e/console/edits.test.js`.
