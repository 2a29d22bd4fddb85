# An expired document leaves an epitaph

**Status:** in use.

**Summary:** a fold that ends a document by its deadline leaves a few bytes that say so. A write that arrives later is then judged as if the epoch had held it. Without them, every late edit of an expired hold would be quarantined, and every late batch would fall.

## The problem

A snapshot keeps no tombstones. So a depot that confirmed a hold in time, and returned after an epoch had expired that hold, looked just like one that had raced a delete or a rival. Its [batch fell](bugs/batch-falls-because-its-hold-expired-later.md), and its [plain writes were listed](bugs/due-write-from-an-absent-depot-is-listed.md), in an ordinary outage.

## The options

| Option | Verdict |
|---|---|
| Let a late batch stand if the epoch is past the deadline that it knew | Two depots that confirmed one hold would both have their bookings |
| Drop a late plain write in that case | It also drops an edit that raced a delete |
| Let that write lapse, now that a list of lapsed values exists | Nothing is lost, but an edit that raced a delete would leave the quarantine, where it is promised to be. It does nothing for batches |
| Keep an epitaph until every member has passed its epoch | No bound while a depot is away |
| **Keep a bounded number, by age** | Chosen |

An epitaph names the incarnation, the write that set the deadline, and the last claims. It only ever spares a write from the quarantine, so it is dropped whenever there is doubt or no room, and [the write is then listed](bugs/late-write-is-listed-once-its-epitaph-has-gone.md). A write that it spares lapses.

## What it costs

At most 45,056 entries of a key and about 30 bytes, which every fold goes through and which [travel in a rejoin](bugs/expired-keys-travel-though-nothing-changed.md).

A claim on a field puts that field's name in the epitaph. From format 9 on such an epitaph gives up its claims after a week, when the values leave their list, so that no name outlasts them. A batch that is later than that falls, and is listed.
