# Reading it afresh

**Status:** a record. Its fixes are in use.

**Summary:** we read the whole tree as a newcomer would, and ran the documents' commands from a fresh clone. That found three ways in which an HTTP request could get no answer, a safety rule that was checked against a stale list,
two parsers for one file, and a demo that failed one time in four. It also explains why pipelined Redis reads sometimes wait long.

2027-01-04

We expected to find code in the wrong package, and moved only one rule. What we found instead was duplicated code, and deadlines that no longer did what they were meant for.

## Requests that got no answer
One batch in a trial of 200 processes once got EOF, and was never reproduced. So we looked for every way in which the HTTP server closes a
connection while it owes an answer, and wrote each as a test under `testing/synctest`, where an hour costs nothing. Three failed with EOF:

| The request | Why |
|---|---|
| waited over two minutes for the disk | `net/http` counts `WriteTimeout` from the request's header. The write took effect, and then its answer was past due |
| waited as long for its turn among large bodies | the same, and the wait used up `ReadTimeout` too |
| panicked | `net/http` recovers, and hangs up |

A longer `WriteTimeout` would only move the edge, and none would let a client that reads nothing hold a connection for ever. So the deadline now starts
when the answer does. **We do not know that any of these was that trial's EOF.** Two ways remain, and both are HTTP's own: a request sent just as an idle
connection is closed, and one still running five seconds after the node was told to stop.

## Removing a member
An operator may not remove so many depots that no majority would be left. That rule was in the HTTP layer, which judged by its own copy of the list of members. The copy trails the store by a moment, so a
script that removed several depots in a row could pass the test each time. The rule is now checked against the same view that the removal is written to, one removal at a time.
Removals made at different depots at once can still add up to too many.

## Two readers of one file
`import` and `init --import` each had a parser. Only the second checked for UTF-8, so the first stored a Latin-1 key under another name, and neither noticed
half a surrogate pair. There is one now.

## The demo could fail
It sets one field on both sides of a cut, and checks that the later value shows. With its data in memory, both writes often fell in one millisecond: a tie, which may go either
way. It failed 3 runs of 12. With a millisecond between the writes it failed none of 24.

## The long tail of pipelined reads
[Journal 19](19-redis.md) left a p99 of 66 ms unexplained. The same benchmark, with the node on one core of a shared machine, three runs each, in turn:

| | Thousands a second | Median, ms | p99, ms |
|---|---|---|---|
| as shipped: `GOMAXPROCS` 8 | 59, 29, 27 | 3.8, 16, 16 | 88, 136, 148 |
| `GOGC=off` | 55, 62, 73 | 3.1, 2.4, 2.1 | 95, 89, 81 |
| `GOMAXPROCS=2` | 45, 61, 62 | 12, 9.7, 9.0 | 75, 53, 57 |
| `GOMAXPROCS=1` | 61, 69, 74 | 13, 11, 10 | 26, 30, 31 |

With 800 requests always in flight the mean wait must be about 11 ms or more, however they are served. One thread serves them in turn. Eight share the core by the kernel's
slices, and the clients of a thread that is off the core wait for all the others. The collector is not the cause. We did not find why two of the first row's runs were half as fast.
We keep eight: they are what lets a request in during a fold ([journal 17](17-one-core-under-load.md)), and a depot's own load is far from filling its core.
