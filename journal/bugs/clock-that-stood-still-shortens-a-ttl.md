# A depot whose clock stood still while it was off gives its writes too short a `ttl`

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a machine with no clock battery that resumes from the time at which it stopped, starts again while cut off, and takes writes with a `ttl` that is shorter than the time for which it was off.

## How it showed

We looked for what was left of [the reset clock](slow-clock-loses-writes-with-a-ttl.md). A depot was off for three hours, and its clock did not count them. A booking with `ttl=2h` was acknowledged, and had expired everywhere when the link returned.

## The cause

A deadline is the writer's time plus the `ttl`. Nothing on the disk contradicts such a clock, so the node cannot know until it meets a neighbour, and nothing then corrects the deadlines.

## The fix

A deadline that a node sets before other depots have checked its clock is marked as *unsure*. That takes a majority in touch whose clocks agree, or neighbours who contradict the clock, since a few depots that lost their power together may all be slow.

- **No epoch takes a document by an unsure deadline too soon.** The write was made before the first epoch that holds it. So folds leave the document alone, hidden, until its `ttl` has run out since that epoch.
- **The node keeps track of its error.** Its file `time` lists the changes that it made unchecked, and every leap that its time has taken since, across restarts. Once it is sure of the time, it writes each deadline again, later by that error. A write that others made meanwhile, finding the document expired, merges with it as after any renewal.
- **Where nobody can know, the values are listed.** A node may start with a clock that looks as if it stood still, meet nobody, and come back hours later by its clock. It was off, or its clock was mended. The document must not come back, so the node writes a longer deadline that loses. That contests the first, and expiry then quarantines everything.

A fold leaves the whole key alone. Sparing only the one document was tried, and failed five of 9,600 histories: it ended one of two merged creations, and so changed what the other listed.
A review found that a write which was being synced as the time was corrected could be missed. The node now waits for it.
A second review played random histories of postponement, and found six faults, all fixed: [a fold that revived a document](spared-document-comes-back-at-a-fold.md), [a rival deadline](rival-deadline-takes-a-slow-clocks-write.md), [a felled batch](postponement-fells-its-own-batch.md), [later writes made due](postponement-makes-later-writes-due.md), [verdicts that change](verdict-brings-back-a-slow-deadline.md) and [two slow depots](slow-depots-bear-each-other-out.md). [One more corner](slow-clock-mended-between-starts-shortens-a-ttl.md) was fixed later.

Three things were rejected. Refusing a `ttl` after every start would stop holds at each cut-off depot. Holding the backlog back until it is corrected fails when the link drops between the two. And the first draft copied a lost claim's deadline onto the document of the winner; the copy is now a claim too, and falls with it.

A swarm of one depot has nobody ever to ask, which is the exception that the promise has always had. Its deadlines are mended [if its clock is set while it runs](lone-depot-whose-clock-is-set-shortens-a-ttl.md).

## What it cost

A byte in each deadline, and version 2 of the file `time`, which a node now also saves at each start. A document with an unsure deadline stays in the snapshot for up to one more `ttl`, and one that a plain write puts in its place is not `final` until then. The model has learnt that rule.
A postponement is a write, so it changes the document's version. For the moment between the backlog and the postponement, other depots read the document as absent and may claim it; its values are then listed.
With right clocks, a depot that starts while cut off, and then is off for over a minute before it meets anybody, has those writes quarantined when they expire.

## The test

`TestASlowClockDoesNotShortenATimeToLive` and `TestADeadlineThatNobodyCanCheckTakesNothing` in `internal/daemon/node`, on real nodes, and those in `internal/crdt/deadline_postpone_test.go`. `TestASlowClockTakesNoValueBeforeItsTime` there plays random histories. The simulator sets unsure deadlines, but does not postpone them.
The reproduction is `lab/bugs/testdata/clock-that-stood-still-shortens-a-ttl` (at `ad775b05`).
