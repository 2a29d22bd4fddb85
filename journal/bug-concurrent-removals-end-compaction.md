# Two removals at different depots, each allowed by itself, can leave a swarm that cannot compact

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** It takes removing half of the voters within one epoch, at depots that have not heard of each other's removals; no data is lost, and `tideline refound` gets out of it.

## How it showed
Of four voters, one removed a third while another removed the fourth. The two that were left stayed `offline`, and an alarm asked for the removed ones to be brought back.

## The cause
Each depot checks a removal against its own roster. A removal shuts a voter out at once, though its seat lasts until the next epoch.

## The fix
Only the alarm is mended: it now says that removals are the cause, and to refound.

Letting the removed voters back in until an epoch drops them would work, but a voter must hold the snapshot to accept it, so a stolen depot would get the data again.
What is left to try is a removal in two steps: write the intent, wait until a majority of the voters has it and has been heard from since, and only then check and remove. An unforced removal would then need a majority in touch.

## What it cost
Nothing.

## The test
`TestTheAlarmAfterTooManyRemovalsDoesNotAskForTheRemoved` in `internal/replica` covers the alarm. The reproduction is `lab/bugs/testdata/concurrent-removals-end-compaction`.
