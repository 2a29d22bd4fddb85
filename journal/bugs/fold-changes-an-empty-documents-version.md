# A compaction can change the version of an empty document that retries and a delete have left

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes several depots that retry the same lost claims on a key with deadlines, and a delete that races them. A write on the version from before the epoch then gets 412, though nobody has written; read it again. Nothing is lost.

**Found by:** one of 4,000 random tales of retries with deadlines.

## How it showed

Three depots made five retries of two lost claims, and one of them deleted the document. It showed as `{}` before the next epoch and after it, with the same quarantine entries, and another version.

## The cause

A delete that takes a retry's copies also ends the document that was created for a twin. That End is worked out at each read, in the delete's own slot (`State.endWith`).
This delete had found the twin's document expired, and left a clearing in that slot. The clearing proved void, so the document stood, and the slot kept the End out. The fold drops void clearings, and then found the End.

The first tale passed in format 10, where a plain delete takes an expired document over, and so did 1,500 variations of it. But the cause was still there, for a document that a batch had taken over before it lost.

## The fix

From format 11 on, that End takes the place of a void clearing, so a read goes by what the fold will find. It costs one comparison for each such twin, whatever the number of writers.
Format 9 keeps its rules, and so has the bug until the swarm has been upgraded.

## The test

`lab/sim/testdata/tales/void-clearing-keeps-a-twins-end-out.txt` fails without the fix. The reproduction was pinned to format 9, and has gone.
