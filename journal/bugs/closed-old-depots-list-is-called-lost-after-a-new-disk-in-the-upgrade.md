# A closed depot's superseded values are refused as lost, if the first upgraded depot got a new disk during the upgrade from `450e2491`

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a new disk at an upgraded depot during the upgrade from `450e2491`, and an old depot that is then closed, renamed or loses its disk without being upgraded. The alarm is `list_lost`, and new backups lack that list. Nothing has gone: `tideline losses clear`, as the alarm spells it, brings the values back.

**Found by:** a model testing lists and upgrades on real nodes. The kind and rank are model-labelled.

## How it showed

Three depots, and every `status --wait` of the runbooks passed. The closed depot's list was refused everywhere, though another depot had had a whole copy all along. It showed in 3 runs of 3, and in none of 2 with the disk kept.

## The cause

The first upgraded keeper carries its copy into a segment that the catalog owes, and that no other disk gets. The next keeper makes a segment with another id from the same edition. Only the owner releases one that is lacked (`Carrying.Finish`), so the list owes the first for good.

## What is left to try

No fix has been tried in code. Any keeper could release the segments whose editions it has carried as far. But it lacks those in every ordinary upgrade too, and the list would then rest on its disk alone until they were owed again.
It would be safer to release a segment only once every holder lacks it. The catalog would have to say which disk made each, so that a disk can tell that its own are whole.

## How it ended

Only a swarm in which `450e2491` ran beside a later program could meet it. That is no longer offered ([630](../630-one-release-beside-this.md)), so its reproduction has gone.
