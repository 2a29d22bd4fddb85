# A lapsed counter that two depots retry comes back doubled

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. A lapsed counter (7) that is retried at two depots, connected or cut off, or twice at once at one depot, comes back as 14 for good, though an entry retried twice must take effect once.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Q6, "An entry that is retried at two depots takes effect once" (docs/runbooks/quarantine.md#2-decide);
  N1 and D3, each increment counts once (docs/promises.md#each-promise-its-limits-and-its-check).
What a user does: counters that increments made (n = 7) expire by too short a `ttl`, and an epoch takes them. As
  docs/runbooks/quarantine.md#what-expired says, `tideline quarantine retry --reason lapsed --node depot0 --prefix P` brings them back. It is run
  - for apart/: at one depot, and then at another whose link is down;
  - for both/:  at two connected depots at the same time, with no fault at all;
  - for same/:  twice at the same time at one depot.
Expected: every counter reads 7 on every node.
Got: 14, for good, with no conflict and no quarantine entry: all 50 of apart/, and most of both/ and same/.

## The cause

internal/daemon/lists/operator.go, Lists.Restore, and lapsed.go, Lists.reviving. The retry of a lapsed value is a plain
  patch and a plain increment, which do not name the entry, so the merge cannot tell that two of them are twins, as it can for a
  quarantine entry. The look-up, the write and the settling are three steps under no lock, so one depot also doubles it.
Shown in 4 runs of 4. With --control each prefix is retried once, and all read 7.

## The fix

A retry is now one change, which is checked, written and settled under the writers' lock, by the code that retries quarantine entries (`crdt.Change.RetryKept`). [Journal 370](../370-one-retry.md) has the options and the cost. Two depots' retries are twins.

## The test

`TestRetriesOfLapsedValuesThatRaceWritesAndEachOther` in `internal/daemon/node` fails without the fix. `TestAKeptValueThatIsRetriedTwiceTakesEffectOnce` in `internal/crdt` has epochs, sets and deletes in between.
`lab/bugs/testdata/lapsed-counter-retried-twice-counts-twice` stages it on real nodes.
