# A backup that is taken soon after an epoch has none of the lapsed values of a depot whose link has just failed, and does not say so

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault. A backup taken just after an epoch has none of the lapsed values of a depot whose link has just failed, exits 0 with no warning, and its restored list answers 200 and empty.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: BK1, the lists kept aside "are in every backup", and the command warns if some are out of reach (docs/promises.md#values-kept-aside;
  docs/runbooks/backup.md); BK2; K7. docs/formats/rules-kept.md lets a *list* lack an epoch's values for some seconds, but a backup keeps the gap for good.
What a user does: depot5's bookings have reached every depot, have expired, and are listed as lapsed at depot0. depot5's link fails. The operator runs
  `tideline compact` and `tideline backup` at depot0. Later the backup is opened, by docs/runbooks/backup.md#look-inside-a-backup.
Expected: it has depot5's 20 lapsed values, as a backup from a moment earlier or a minute later has. Or else `backup` warns.
Got: exit 0, no warning and "lacks": []. The list of the restored folder answers 200, with no entry. It is the same after a restore and `refound`.

## The cause

internal/daemon/lists/backup.go, Lists.Backup, copies only the segments that the catalog names. Until a custodian stands in for the silent
  owner (internal/protocol/lapsed/listing.go, Keeper.seeTo), its values are only in spools. lapsed.go, Lists.awaitLapsed, waits only for what this node
  is going to list itself, and after 5 s goes on without a word.
Shown in 4 runs of 4. With --control the backup is taken once depot0 lists the values again, and has all 20.

## The fix

A backup asks the custodians whose values are only in spools, waits up to 30 s for them, and names the depots that it still lacks. [Journal 371](../371-a-list-knows-that-it-is-short.md) has the options and the cost.

## The test

`TestNoNodeTakesAListForWholeWhileItsValuesAreOnlyInSpools` in `internal/protocol/lapsed` states the rule.
`lab/bugs/testdata/backup-after-an-epoch-lacks-lapsed-values` stages it on real nodes.
