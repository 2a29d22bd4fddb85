# A recovered put that had made its document permanent is listed as empty, and the document expires though it is retried

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a put without a `ttl` over a document that has one, and damage that has that put given up before it turns up again.

**Found by:** a developer.

## How it showed

A put wrote a document's values again, without its `ttl`. It was given up, and then listed as `recovered` with the document `{}`. The entry was retried in good time, and the document still expired, with nothing listed.

## The cause

An entry could say that its write set a `ttl`, but not that it took one away. And a retry never lifted a deadline. That held for every reason, and so for a put that had lost as a claim too.

## The fix

An entry whose latest word on the deadline was to take it away has the `ttl` `never`, as a request spells it. A retry then takes the deadline away. That is the rule for any other `ttl`, which puts off a nearer deadline.

A put writes only what it changes. So if nobody retries the entry before the deadline, the document expires, and the entry has only the changed values. That is as for any renewal that comes too late.

## What it cost

No format changed. Clients may now find `never` in an entry's `ttl`. To retry such an entry makes the present document permanent, even if it is by now somebody else's hold.

## The test

`TestARecoveredPutTakesItsDocumentsDeadlineAway` in `internal/replica`. The tales retry such entries, and the model follows their `ttl`.
The reproduction is `lab/bugs/testdata/recovered-put-does-not-lift-the-deadline` (at `ad775b05`).
