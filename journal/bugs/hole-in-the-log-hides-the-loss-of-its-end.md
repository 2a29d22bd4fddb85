# A hole in the middle of the log hid the loss of its last writes

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took damage to the middle of the log's main file, and zeros at the ends of both files, within two seconds of the last writes.

## How it showed
The simulator erased several recent writes from both files. Peers brought back the one in the middle, and the alarm ended by itself, though the last three were gone.

## The cause
A tear at the end of the mirror that is too long for a crash counts as damage. That test was skipped if the main file was damaged anywhere, on the ground that its end was then in doubt anyway. Damage in the middle does not put the end in doubt.

## The fix
The test is skipped only if the main file's end is lost or damaged.

## What it cost
Nothing.

## The test
`TestZerosAtBothEndsOfTheLogAreNoTearThoughThereIsAHoleBeforeThem`, in `internal/storage/store`.
