# A save in the console erases a write that was made while it was on its way

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

With 600 ms of latency, an operator saved field `a`, and a client patched `b` 200 ms later. `b` was put back, and was in no list.

## The cause

The editor read the document, compared versions in the browser, and then put all of it with no condition.

## The fix

The write carries `if_match` or `if_absent`, and is a patch of only what was changed. A value of `null` needs a put, which has the same condition. Deletes and choices among conflicts are conditional too.

At first that made each a claim, [which felled applications' own](console-edit-of-a-note-fells-a-holds-renewals.md).

## The test

"a save of crane/1 erases no write that overtakes it", in `e2e/console/edits.test.js`.
