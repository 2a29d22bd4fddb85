# 500. A row that comes back

**Status:** built.

**Summary:** No wait proves that a document has gone. So the sink keeps the owner's columns of a row that is not deleted for good, and gives them back to that same document.

## The problem

Seven bugs had one shape: the sink deleted a row, and its document came back. Each fix made the sink wait in one more case. But a depot can be away for any time, with a renewal that no other node knows of.

## The options

Only the last two were built. The rest were thought through.

| Option | Why not, or why |
|---|---|
| Wait until an epoch has taken the document | An expired hold would stay in the table for an hour, with its unique values. And no epoch says that a dropped change will never turn up |
| A partial leaf stays stale until its dropped changes turn up | It mends one case, and for as long as a dead depot is on the roster no row could go |
| Give the columns to whatever next has the key | A new booking would get an old one's "paid" |
| Compare the document's creation with the time at which the row went | It stores nothing for live rows, but [failed](bugs/sink-gives-a-new-booking-the-columns-of-the-expired-one.md): a cut-off depot's new booking is older too. It remains only for rows that an earlier release wrote |
| Store each document's time of creation with its row | Chosen. It fits in the spare bits of `pass`, so the owner's table needs no new column |

A key may have several kept rows, since a rival can hold it meanwhile and then fall.

The wait of 45 s stays. It no longer guards the columns, but a cascade or a trigger cannot be undone, and it spares those in a short outage.

## What it costs, and leaves

- The node reads each changed document twice. A table with no added columns keeps nothing, and for the rest the sink sends three more queries a page. That was not timed.
- A key that is deleted and used again between two polls is one change, so its row keeps its columns, as it always has. At a partial leaf, so may a zone's key that is granted again, since its record is the same.
- The key and the owner's columns stay for 30 days. The document and generated columns are never kept, and a delete for good forgets the rest at once.
- What a cascade or a trigger did on the delete stays done.
- A document that has merged with a later creation while it was away counts as new. Its old columns can still be read in `tideline_kept`.
- A node of an older release gives no times, so nothing is kept there.
