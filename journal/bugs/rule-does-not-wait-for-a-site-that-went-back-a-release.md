# A rule is settled too soon, if a site has reported it and then gone back to 0.4.0

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a rule that is set during an upgrade, and a depot or leaf that then goes back to 0.4.0. Its unchecked writes can arrive after `settled`. After any going back, drop each rule and set it again.

**Found by:** the model that [played locks against real nodes](../800-playing-locks.md). The kind and rank are model-labelled.

## How it showed

A depot reported a rule, went back, and was rightly waited for again. It wrote 6,000 invalid documents while cut off, and was upgraded once more. The rule was `settled` for 12 s before any of them arrived.
A leaf that went back was not waited for at all, though its upstream could see its release. The rule was `settled` while it went on writing invalid documents.

## The cause

A report outlasts the program that made it. A depot is waited for only while the roster gives it a format before 11. Its next start mends that entry under a new writer, which overtakes the backlog, and the old mark is still held, so nothing replaces it. Leaves have no format in the roster.

## What was tried

Nothing. A depot that finds itself listed with an earlier format could replace its marks before it mends the entry. An upstream could erase the report of a leaf that links by protocol 11.
Neither would help while a site that has gone back is out of touch, since no other can know of that.

## The test

`lab/bugs/testdata/rule-does-not-wait-for-a-site-that-went-back-a-release` stages the depot on real nodes, and is expected to fail.
