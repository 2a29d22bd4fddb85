# A gap is the only evidence of a narrow path

2027-01-10

**Status:** in use. It has not been tried on 1,000 nodes.

**Summary:** 301 nodes took an overrun depot for a path that drops large packets. A sounding now sends its small packet last, and blames the path only if that overtakes the large ones. No state of the peer's program can cause that.

## The problem

[On 1,000 nodes](910-the-return-on-600-and-1000-nodes.md) all dialled the first depot at once. Every one of the 301 lines says 1,200 bytes, so they came from [soundings](872-finding-the-rate.md#narrow-paths-that-were-not), and not from handshakes. Those of the restart began within 3 s of that depot's start.

A sounding blamed the path if the answer began and its large packets did not come. But a hang-up counted as a beginning, and a node hangs up on callers beyond 512 handshakes. That would explain why 600 nodes logged none. The depot logs those refusals only for debugging, so the run itself does not prove it.

Stand-ins for the peer showed three faults in the old rule:

| The peer | Before | Now |
|---|---|---|
| hangs up at once | narrows | does not |
| sends its byte, and is then starved of processor | narrows | does not |
| acts as 0.4.0 does, on a path that is narrow both ways | **never narrows,** since it waits for the rest of a TLS header | narrows |

## Options

| Option | For and against |
|---|---|
| Only stop counting a hang-up | One line, and it mends the first row alone |
| One write, whose tail is a small packet | A router that joins packets would drop the tail with the rest |
| A second sounding with small segments, as a control | An overrun peer may refuse the one and take the other |
| **The large packets first, and then a byte** | Chosen. The kernel counts packets that have come beyond a gap, in both directions. It needs no read, and no special case for a proxy |

## What is left

A peer of protocol 11 hangs up once a large packet has come, and sends none. So beside one, a hang-up and a stalled link still count, as they do in 0.4.0. Otherwise a path that is narrow only toward the dialler would strand it. An overloaded 0.4.0 can therefore still be misjudged.
