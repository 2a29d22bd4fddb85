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
The simulator now excuses only the very last write.

The writes themselves are not saved, since every copy is destroyed. Nothing can notice the loss of the very last write, or a disk that puts both files back byte for byte as they were within those two seconds.

A review found two ways in which any number of the last two seconds' writes still went silently: both files cut short, and both ending in `0xff`, which is what erased flash reads as and was also the padding.
The padding is now `0xa5`, and the mirror always ends in some that is already durable. So a mirror without it has been cut short, wherever the cut fell.

## What it cost
While clients write, the two superblocks are saved every two seconds, which is four more fsyncs each time, off the path of a write. On a file system that shows zeros in a file that was being extended, a crash may now raise a needless alarm.
The log's format is version 3. Each of its files is up to 8 KiB longer. A group of writes that outgrows the mirror's padding costs one more fsync, and writes its bytes there twice; small writes never do.

## The test
`TestZerosAtBothEndsOfTheLogAreNoTear`, `TestALogThatIsCutShortInBothFilesIsCounted`, `TestALogThatIsCutShortAtOnceIsNoticedWhereverItIsCut`, `TestErasedFlashAtBothEndsOfTheLogIsNoPadding` and `TestAPowerCutDuringALongWriteIsNoDamage`, in `internal/storage/store`.
