# A recovered put that had made its document permanent is listed as empty, and the document expires though it is retried

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a put without a `ttl` over a document that has one, and damage that has that put given up before it turns up again.

## How it showed

A put wrote a document's values again, without its `ttl`. It was given up, and then listed as `recovered` with the document `{}`. The entry was retried in good time, and the document still expired, with nothing listed.

## The cause

An entry can say that its write set a `ttl`, but not that it took one away. And a retry never lifts a deadline.

## The fix

None yet. The listing has the put's Expiry, with no deadline. The entry could show that, and its retry could lift the deadline.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/recovered-put-does-not-lift-the-deadline`.
