# 361. What may come back

**Status:** in use, from format 10.

**Summary:** A document that only a provisional delete or a seeming expiry hides may come back. A write to its key now says what it would have done to that document, and a clearing tells the replay of a deadline that it borrows.

## The problem

Nine bugs had one of two causes. A write to a key that seemed absent said nothing of the hidden document, so a delete was undone, a put got old fields, and a reset counter came back. And the merge went by deadlines that the replay did not know of, so a batch stood while a part of it was listed.

## The options for a torn batch

| Option | Outcome |
|---|---|
| No deadline lists a part of a batch that stands | One rule for all five tears, but the booking would still go early while its crane stayed held, and be on a list that fewer read. Not built |
| The replay resolves the whole document | A busy document would cost its size at every turn. Not built |
| A clearing copies the borrowed Expiry into its incarnation | Built, and undone: 27 of 2,000 tales failed. The merge took the copy for its writer's acceptance of the deadline, and so dropped values that had raced it |
| The clearing repeats the deadline, for the replay alone | **Chosen** for two tears |
| A deadline makes due what it saw hidden | **Chosen** for two more, in which its writer had seen the batch |
| A batch always ties itself to the creation with its deadline | Built, and undone: it fell to deletes that uncovered nothing |
| In the replay, a deadline whose creation has an End hides no other | **Chosen** for the last |

So there are still two places that work out which deadline governs. The replay now knows of every deadline that the merge was seen to use.

## What is left

A write speaks only of each writer's last hidden creation, or a queue's key would cost the square of its jobs. Whoever made that one spoke for the one before.
Later edits [have since been made to reach it too](bugs/second-write-after-a-lost-delete-gets-the-old-fields-and-count.md), and a put reaches them all.

## A mistake on the way

A put's deadline made a hidden increment due, and the counter took that for a sighting by the put's set, so the increment was not counted. One tale in 4,000 showed it. A Due no longer counts as part of a set.
