# A batch with a condition stands in part, if another depot takes its hold over, deletes the key and claims it again, and that takeover loses

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes three depots that are out of touch and renew one hold, one of which finds it expired, claims the key, deletes that with no condition once it has expired too, and claims it again. The batch's edit of the hold is listed as `deleted`, and the rest stands. Nothing is lost.

**Found by:** history 1804 of CI's 9,600. The kind and rank are model-labelled.

## How it showed

The depot's first claim lost, since the hold had been renewed. Its last claim stood all the same, and the renewed hold was listed as `deleted`, with one edit of a batch that had not fallen.

## The cause

The delete holds only for the newer document. In the old one, which a claim had taken over for the time being, it leaves a clearing that a renewal can make void (`editor.endAll`).
And by reading, the next claim rests only on the takeover of its writer's last incarnation, as if that rested on the earlier ones (`editor.takeOverCleared`). A plain delete's does not.

## What is left to try

The delete could hold for the old document too, which would then be listed whole as `expired`. Or the claim could rest on each takeover. Neither has been tried.

## The test

`lab/bugs/testdata/batch-is-torn-by-a-delete-that-follows-a-lost-takeover` tells it as a tale, and is expected to fail.
