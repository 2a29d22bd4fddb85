# A one-depot swarm whose folder was once copied closes its zone at every restart

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a lone home whose folder was moved or copied, and that nobody has vouched for.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

After `home open`, each of three restarts closed the zone again.

## The cause

The folder stays marked as a copy until a vouch, and each start on a copy deleted the permit.

## The fix

Only the first start after the copying does.

## The test

`TestACopyClosesItsZoneOnceEvenIfItIsRefounded` in `internal/daemon/node`.
