# If both files of the log ended in zeros, acknowledged writes were lost with no alarm

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took a power cut after which the newest blocks of both files of the log read as zeros.

## How it showed
With 163 kB of zeros at the end of each file, 204 of 500 writes were gone. No node had an alarm, and `verify` called the folder sound.

## The cause
Whatever followed the last readable sync marker counted as a tail torn by the crash, however long it was. Each file vouched for the other, and both had lost their witnesses.

## The fix
A crash can leave only one witness unsynced in the mirror, and one write that the main file already has. A longer tear is now damage, which raises the lasting alarm and refuses unknown idempotency keys.
The superblock is also saved within two seconds of a write, with the log's lengths and its last change. That catches files which are cut short, and counts the writes that are gone.
The simulator now excuses only the very last write, and files cut short since the last superblock.

The writes themselves are not saved, since every copy is destroyed. Nothing can notice the loss of the very last write, or two files that are cut short within those two seconds.

## What it cost
While clients write, the two superblocks are saved every two seconds, which is four more fsyncs each time, off the path of a write. On a file system that shows zeros in a file that was being extended, a crash may now raise a needless alarm.

## The test
`TestZerosAtBothEndsOfTheLogAreNoTear` and `TestALogThatIsCutShortInBothFilesIsCounted`, in `internal/storage/store`. The reproduction is `lab/bugs/testdata/zeroed-ends-of-the-log-lose-writes-with-no-alarm/run`.
