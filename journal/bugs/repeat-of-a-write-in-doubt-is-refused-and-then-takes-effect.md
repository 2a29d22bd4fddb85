# A repeat of a conditional write gets 412 while the disk is failing, and the first attempt then takes effect

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** The disk must fail between a write's two copies, and the write's condition must cease to hold before the disk works again. The client must repeat it under its key in that time.

**Found by:** the scenario `failing` of the check from outside. The kind and rank are model-labelled.

## How it showed

A conditional put reached the log and not its mirror, and got 503. So did its repeats, until the node swapped to an epoch in which the document had changed. The next got 412. A moment later the disk worked, and the put showed.

## The cause

A refused write that has reached the disk is logged again, with its receipt, once the disk works. Until then no receipt can be found, so a repeat was judged as a new write.

## The fix

A repeat of such a write gets `disk_failed` in place of any refusal (`keepRepeatsInDoubt`). A node with a sound disk pays one load of a pointer for each group.

## The test

`TestARepeatOfAWriteInDoubtIsNotToldThatItsConditionHasFailed` in `internal/storage/store`.
