# 632. Handshakes that go by the path

**Status:** built.

A modem's queue can hold ten seconds of others' traffic. Four fixed timeouts then kept any new link from coming up. Each now goes by what has been heard, or by the round trip that the dial has shown.

## The problem

A link needs three round trips: TCP, TLS and the hellos.

| Step | Was | Is |
|---|---|---|
| Connecting | 10 s | 16 s. Nothing shows progress before the answer, so this allows for a round trip of 12 s and two lost packets |
| TLS | 15 s in all | 15 s and four round trips since the last byte, and two minutes in all |
| The mesh's wait for a dial | 15 s, for both of those together | None, since the host ends a dial |
| The mesh's wait for a hello | 15 s | That, and twice what the dial took |
| A leaf's wait for its first answer | 14 s | That, or twice what the dial took |

There was a fifth. A dialler doubts a slow dial if its other links are short, since the dial may have waited out a cut. It then told the other end of a short round trip, and that end dropped the link after 4 s, before the first heartbeat could come.
A node with no other neighbour got past this after some links, as its estimate doubled. One with a neighbour on its own site never did. It now believes a slow dial if its last hello to that address was as slow.

Without TCP timestamps the kernel has no sample of a round trip of over a second, and reports 71 minutes. The watch for a narrow tunnel slept that long. It now goes by the time that connecting took.

## Results

On real nodes, once each, on a shared machine:

| Case | Before | After |
|---|---|---|
| A round trip that grows to 10.5 s: a depot's and a leaf's writes reach the hub | not in 240 s | 76 s |
| A tunnel of 576 bytes, 1.3 s, no timestamps: a write arrives | not in 90 s | 17 s |

## What was not chosen

- **More patience for every dial.** Only one live dial at a time is patient, and the others end after 2.9 s, which keeps a long outage cheap (journal 162). A slow path is found by the patient one.
- **More patience until a link's first heartbeat.** It would link at the first try, but a link that is cut just after its hello would count as a neighbour for 19 s and not 4.

## What is left

A lease allows for round trips of 2 s, so a node behind such a queue stays stale. Beyond about 15 s no connection is made at all.
