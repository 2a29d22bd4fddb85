# The console and the metrics

**Status:** in use.

**Summary:** an operator wants to know who is behind and whether anything was lost, and looking must not slow a one-core node. Conflicts and quarantine entries can only be counted by a scan,
so a node counts them in the background, using at most 1% of a core. The console is plain JavaScript with no build step, and draws its plots from `/metrics`.

2027-01-04. Figures are from a shared, busy machine, on four cores. Each is one run.

## The problem
One person must answer "who is behind, and did we lose anything?" for 600 depots, from any one of them, and looking must not
slow a one-core node. The second half of that question is the costly one. Conflicts and quarantine entries are derived from the
documents, so there is no list whose length could be read.

| With 300,000 documents changed since the epoch | |
|---|---|
| `/v1/status`, `/v1/members` (three nodes) | 4 ms, 3 ms |
| `/v1/quarantine`, `/v1/conflicts`, both empty | 492 ms, 491 ms |
| Both counts in one walk, loading no large values | 498 ms |

## Counting what waits for an operator
- **At every scrape, through the two lists.** A second of processor each time at that size, and it grows with the overlay. No.
- **Exactly, as changes are applied.** Applying a change reads nothing now, which is what lets a node take the swarm's whole
  stream. Not built, for that reason.
- **A rationed census** (chosen). A scrape starts one walk in the background, and the node then rests a hundred times as long
  as the walk took. That bounds the cost at 1% of a core with no setting to tune, a small node is fresh within two seconds, and
  a node that nobody watches does nothing. The price is age, 50 s in the case above, so the age is a metric and the console
  shows it. When the console has itself listed everything, it shows that newer count.

Measuring a request costs 165 ns and no allocation. A scrape costs 1.9 ms, for 170 series in 20 kB. The console draws its plots
from `/metrics`, so it needed no endpoint of its own and cannot disagree with Prometheus. We use `client_golang` for its
histograms, its process figures and its linter.

## The page
No framework and no build: 60 kB of modules, served as written. Each page describes itself afresh and about sixty lines correct the
document to match, which keeps the focus and the scroll position through a poll. With 1,000 depots a redraw takes 13 to 16 ms,
so plain elements will do and we did not try a canvas. The content policy allows no trusted types, so the browser would refuse
a string as HTML even if we slipped.

- **Numbers.** `JSON.parse` turns 9007199254740993 into …992, and resolving a conflict would store that. Documents go through a
  small parser that keeps digits as text.
- **Resolving is a plain patch, after a second look.** `If-Match` was the obvious guard, but it makes the write a claim, which could
  put an application's own claim in quarantine, and it would keep failing on a document with a busy counter. The page reads the
  field again and writes only if it is as it was shown. A write that lands between the two requests is replaced unseen.
- **An object that lost to a plain value** is listed leaf by leaf. Writing one leaf would drop the rest, so the page offers it whole.
- **Who is silent is the node's judgement.** Word takes a second in a small swarm and tens of seconds in a large one, and the
  browser's clock may be wrong. So `/v1/members` gained `in_touch`.

## What looking at the pictures found
The first browser test passed with all of these in place.
- A depot that was cut off showed a lag of **0 ms**: true to the definition, and the opposite of what a reader would take from it.
  It now shows none.
- "Writes held only here: 0" was green on a stale node, although that count starts again at a restart. It now says only
  "none made since this node started".
- Resolving a conflict moves the next one under the pointer, where a double click would have resolved it too.
- A rejoin had fetched 10 MB with half still to go, for a snapshot of 4 MB. We added `tideline_rejoin_duplicate_bytes_total`. With 24 nodes on
  4.8 Mbit/s links that they had not been told of, and a snapshot of two ranges, 24.7 MB arrived, of which 16.5 MB were counted as
  pieces that came from a second source too. That is the fetch's fault, not the console's.

## Checks
A test holds every metric and label named in the rules, the dashboard, the guide and the console's scripts to a real node's scrape; it
caught both misspellings that we planted. `promtool` tests the five rules with the most logic. Once, by hand, a real Prometheus
scraped three nodes: all 19 rules were healthy and quiet, and every dashboard query had data except the one that needs a rejoin.
The dashboard has not been opened in Grafana, and the console has run only in Chromium.

We drive the browser with Playwright's core, a single package, rather than from Go, to keep it out of `go.mod`.
