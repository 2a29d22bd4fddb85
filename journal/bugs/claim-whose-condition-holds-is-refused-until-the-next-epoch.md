# A conditional put whose condition holds can be refused with `conflict`, and told to wait for the next epoch

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took format 10, and a key that several depots claim, delete and create. The write was not made, and the client was told so.

**Found by:** history 427 at `944c8e32`. The kind and rank are model-labelled.

## How it showed

A depot answered a conditional put with "the condition holds, but this write would lose at once to an earlier one". The simulator's reference grants it.

## The cause

That of [a torn batch](part-of-a-batch-that-shows-is-listed-as-deleted-or-expired.md). A batch created the key, and an increment backed that creation. Another depot saw the batch fallen and the creation beaten by a claim,
and kept the creation down when it deleted the claim's document. The batch then stood. Reads found the key empty, while the replay had the batch's creation hold it.

## The fix

A batch on several keys falls to that mark, by the same fix. One on a single key cannot be torn, so it stands and is listed as `deleted`, and a claim passes the creation that its writer saw kept down (`Replay.isKeptDown`).
To name that creation among the claims that it follows would have needed no new rule. But the claim would then also pass it once an epoch had made it final.

## What it cost

Nothing for a claim that stands: the new test is made only of a holder that would otherwise fell it.

## The test

`TestAKeyCanBeClaimedOnceABackedCreationHasBeenKeptDown` in `internal/crdt` fails without the fix.
