# Cancel during a slow save shows a script's error, though the write was made

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The old document showed, below an error.

## The cause

The save used the draft after Cancel had dropped it.

## The fix

Cancel is disabled while the write is on its way, since it cannot be taken back.

## The test

"a save that is on its way cannot be cancelled", in `e2e/console/edits.test.js`.
