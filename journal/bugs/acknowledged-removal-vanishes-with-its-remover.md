# A removal was reported as done and never took effect, if its depot was removed or stopped at that moment

**Status:** fixed

**Rank:** 3, security

**Exposed:** It took a removal or a revocation at a depot that was itself closed, lost or removed before it had passed that on.

**Found by:** a tester of disks and membership, on real nodes. A tester of the operator's tools found the second case.

## How it showed

Of five voters, one removed a second while that removed a third. Both got 200. In 2 of 15 attempts the third stayed a voter and went on getting new writes, with no alarm.

And `members remove` at the leaving depot itself said "removed", but if that depot was stopped within 100 ms, the others never heard of it in 7 of 10 attempts.

## The cause

A removal is a write, and was answered like one: once it was on its own depot's disk. But the operator's next step is often to throw that disk away.
Revocations of certificates and tokens were answered in the same way.

## The fix

Each now takes effect at once, as before, and then waits until another depot has it on disk. A depot that is leaving does not count, nor does the one that is being shut out.
If none has it within 10 s, the answer is 202 with `"only_here": true`, and the command says so and exits with 5.

A depot that has removed itself gets no answers from those that know it. It goes by their turning it away instead, so a node now syncs its log before it acts on a removal.

To refuse a removal at a depot that is itself leaving would not have been enough, since it may hear of that only afterwards.

A 200 promises two disks, as `?copies=2` does. If both are lost or shut out before either has passed the change on, it goes with them, as any write would.

## What it cost

A round trip for each removal or revocation, and 10 s at a depot that is cut off. A script that shuts something out at such a depot must expect 202, or the exit code 5.

## The test

`TestWhatIsShutOutAtOneDepotAloneIsNotReportedAsDone` and `TestADepotMayBeStoppedAsSoonAsItHasRemovedItself` in `internal/cli`, and the tests in `internal/replica/spread_test.go`.
The reproduction is `lab/bugs/testdata/acknowledged-removal-vanishes-with-its-remover` (at `ad775b05`).
