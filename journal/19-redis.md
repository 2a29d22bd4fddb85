# The Redis protocol: a borrowed parser, and writes that see

**Status:** in use. See [the Redis protocol](../docs/redis.md).

**Summary:** a node also speaks the Redis protocol, so that any language has a client. We borrow a library's parser but not its server, whose buffers have no bounds.
Redis replies say what a write found, so each command reads its document inside the commit. Without pipelines a node served a third to three fifths of Redis's rate to 50 clients.

2027-01-04

## The problem
Every language has a Redis client, so the protocol is the cheapest way to reach them all. But Redis's replies say what a write
*found*: how many fields were new, what the counter now is. Our writes answered only with a version. And Redis has byte strings
where we have JSON.

## The library
We meant to use tidwall/redcon's server. Reading its source (v1.6.4) changed that:

- It doubles its read buffer without limit, and holds a whole pipeline's replies until the last is made.
- Its reader loops once for each argument that a header *declares*, so `*999999999999` occupies a core before any login.
- It takes inline commands, which is how a web page's POST gets a body run by a server on loopback.

So we use its stateless `ReadNextCommand` and its encoders, under a loop of our own with bounded buffers. That function indexes by
a length without checking its sign or size, and panics on `$-2`; one `recover` around the call turns that into a protocol error.
Redis guards against web pages by looking for the words `POST` and `Host:`. We refuse all inline commands instead, which needs no list.
A `fetch` from Chromium with commands in its body wrote nothing.

## Replies
| Option | Why not, or why |
|---|---|
| Read, then write | Two clients would be told the same total. Not built. |
| Read, then write with `If-Match` | That makes every `HSET` a claim, and concurrent ones would be quarantined. Not built. |
| **Steps that see their document inside the commit** | Exact. It also gives reads inside `MULTI`, and lets `HDEL` and `DEL` of nothing write nothing. |

## Pipelines
A pipeline as one batch would let one bad command undo its neighbours. A goroutine for each command would lose their order. So a
connection puts all the writes of one read into the store's queue at once, as separate transactions that share an fsync.

## Values
Storing everything as strings would break `HSET n 5` followed by `HINCRBY`. Parsing whatever looks like JSON would turn the id `1e5` into
a number and `null` into a removal. We convert only what Redis itself would count with. Binary values are refused: any escape for them
is also some text, which would then not come back as it was sent.

`TestAgreesWithRedis` sends 300 random pipelines and transactions to us and to a real Redis, in both versions of the protocol, and
compares every reply.

## Measured
`redis-benchmark -r 100000`, with the server on one core and the client on another. Redis 7.0 had `appendfsync always`; our node had no
peers. Three alternating runs, each from an empty disk. The machine was shared and very busy (a load of 22 to 60 on 32 cores), and
Redis's own figures move by a factor of two. Thousands of requests a second:

| | Redis | Tideline | Median of the 99th percentiles, ms |
|---|---|---|---|
| `HSET`, 1 client | 1.9, 0.8, 1.5 | 1.7, 1.1, 1.3 | 4.0 and 3.6 |
| `HSET`, 50 clients | 35.8, 25.7, 23.6 | 17.5, 12.9, 13.6 | 7.0 and 12.5 |
| `HSET`, 50 clients, pipelines of 16 | 222, 133, 125 | 40.8, 42.1, 42.6 | 17 and 49 |
| `HINCRBY`, 50 clients | 32.9, 20.9, 24.6 | 10.5, 12.8, 13.7 | 8.7 and 13.5 |
| `HGET`, 50 clients | 74.6, 62.7, 69.5 | 24.2, 32.7, 28.4 | 3.4 and 17 |
| `HGET`, 50 clients, pipelines of 16 | 501, 446, 475 | 81.2, 73.8, 89.3 | 3.7 and 66 |

In a profile of the pipelined runs, the store took 66% of the time for `HSET` and the view 61% for `HGET`. The protocol is the smaller part,
so we left it plain. A pipelined read's tail is long; [journal 27](27-reading-it-afresh.md) says why.
