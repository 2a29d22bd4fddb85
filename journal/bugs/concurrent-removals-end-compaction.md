# Two removals at different depots, each allowed by itself, could leave a swarm that could not compact

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It takes removing half of the voters within one epoch, at depots that have not heard of each other's removals; no data is lost, and `tideline refound` gets out of it.

## How it showed
Of four voters, one removed a third while another removed the fourth. The two that were left stayed `offline`, and an alarm asked for the removed ones to be brought back.

## The cause
Each depot checks a removal against its own roster. A removal shuts a voter out at once, though its seat lasts until the next epoch.

## The fix
The removal of a voter now takes two steps. The depot puts its intent on the roster, and waits until a majority of the voters has it. Then it asks a majority which voters are removed or have an intent, and counts them all as gone.
Of any number of removals, the last whose intent reaches a majority learns of all the others. One that is refused takes its intent back. Forced removals can still leave too few, and the alarm then says so.

Letting the removed voters back in until an epoch drops them would work too, but a voter must hold the snapshot to accept it, so a stolen depot would get the data again.

A review found that neither step looked at the next epoch's voters: see [a removal during a fold](removal-during-a-fold-ends-compaction.md) and [a proposer that lags](lagging-proposer-seats-a-removed-newcomer.md).

## What it cost
To remove a voter takes two requests to each voter in touch, and needs a majority of them. Without one it is refused after 25 s, and needs `--force`. Removals at one moment that are too many together may all be refused.
A node that stops in the middle leaves its intent [until it is back](removal-cut-short-keeps-a-newcomer-from-its-seat.md). Meanwhile that voter counts as gone when others are removed; the refusal names it.

## The test
`TestADepotThatIsCutOffRemovesNoVoterUnlessForced` and `TestRemovalsAtOneMomentLeaveAMajority` in `internal/replica`.
