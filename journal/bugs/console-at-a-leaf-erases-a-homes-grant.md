# A save or delete in a leaf's console erases a final write of the zone's home

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The home patched a field while the editor was open at a leaf. The console said "Saved", and that write was gone.

## The cause

The editor compared versions in the leaf's old view, and then wrote at the home with no condition.

## The fix

The home judges the condition: see [the same fault at a depot](console-save-erases-a-concurrent-write.md).

## The test

"a save of @home/depot-1/crane/1 erases no write that overtakes it", in `e2e/console/edits.test.js`.
