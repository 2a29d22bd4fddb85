# At a leaf whose budget is spent, adding an urgent prefix shuts all urgent keys, for reads and writes, until the next month

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use. At a leaf whose monthly budget is spent, adding an urgent prefix makes every urgent key answer 503 joining, to writes too, until the next month.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: L11 and L8 (docs/leaves.md#urgent-prefixes: "The budget counts them but never holds them back"), and L12
(docs/runbooks/new-ship.md#change-its-urgent-prefixes: "restart it where it has a link").

What a user does: a ship runs with --urgent order/ and a monthly budget, which its own photos use up. Since no more updates come,
the operator makes weather/ urgent too, and restarts it, with a good link.

Expected: order/ and weather/ are served within seconds.
Got: both answer 503 joining, to writes too, and the leaf stays rejoining. Its only alarm is budget_spent, which says that its own
writes still leave. It ends only with a new month, a larger budget, or the old prefixes.

## The cause

internal/daemon/urgent/urgent.go, retireLane and handOver, wait for a fresh update of the node with the other keys
(AwaitViewOf, AwaitWritesOf). Its Hurry lifts only the wait: internal/protocol/leaf/pace.go, setTerms, still gives no room, and
Target no epoch.

Seen in 3 runs of 3. With --control the budget is not used up.

## The fix

To add a prefix needs nothing more of the other node than that its writes have left, and the old prefixes are served throughout. To take one away lifts the budget until that node has the keys. [Journal 392](../392-a-lane-keeps-its-store.md) has the options and the cost.

## The test

`TestUrgentPrefixesChangeThoughTheBudgetIsSpent` in `e2e`.
`lab/bugs/testdata/spent-budget-shuts-urgent-keys-after-one-more-is-added` stages it on real nodes.
