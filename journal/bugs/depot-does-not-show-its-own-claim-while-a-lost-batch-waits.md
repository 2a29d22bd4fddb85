# A depot answers 200 for a conditional put, and then neither shows nor lists it, while another depot's lost batch still waits there

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a key that two depots delete at once, two batches that use it again and lose, and a third depot that has those batches but lacks one of the deletes.

**Found by:** history 5687 of CI's 9,600. The tale fails at `2336389f` too, before the change that led that history here. The kind and rank are model-labelled.

## How it showed

The depot found the key absent, and granted `If-None-Match: *`. A read there still found nothing, and the quarantine lacked the write.

## The cause

It is not traced. The write is stored. By reading, the claim follows the batches that it saw lose, and so waits for the delete that one of them built on.
History 8555 later met it with a batch, none of which showed. Given all of that history's changes, the reference lists both of the batch's values, so they are not lost.

## What is left to try

No fix has been tried.

## The test

`lab/bugs/testdata/depot-does-not-show-its-own-claim-while-a-lost-batch-waits` tells it as a tale, and is expected to fail.
