# The console shows "No quorum" and "Removed" after they have ceased to apply

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The first stayed through later epochs, and the second showed on other depots' panels.

## The cause

A notice stayed until the next action.

## The fix

Each goes when its subject changes: the epoch, or the depot on show.

## The test

"a refusal to compact goes once an epoch has come", in `e2e/console/edits.test.js`.
