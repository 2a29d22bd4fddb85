# A batch stands in part, if its document is written again after a deadline that then falls

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a provisional batch that writes a document, a second one that gives it a `ttl` and later loses, and a plain write with a `ttl` made after that deadline. The first batch's part of that document is then quarantined, while its claim stands. Nothing is lost.

## How it showed

In a tale, one batch claimed a key and added to a counter. The second gave the counter a second to live, and lost its own claim to another depot. By then its depot had found the counter expired, and had written it again with a deadline.
Once the depots had met, the first increment was listed and the claim showed, which breaks P50.

## The cause

It has not been traced, and no fix has been tried. It looks like [the tear after a lost delete](lost-delete-lets-a-new-deadline-tear-a-batch.md), with a lost deadline in the delete's place.

## The test

`lab/bugs/testdata/fallen-deadlines-successor-tears-a-batch` is expected to fail.
