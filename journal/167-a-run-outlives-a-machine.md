# A run outlives a machine

**Status:** in use. Tested with nine processes on one machine, and not yet on many.

**Summary:** a benchmark on many machines ended, with no figures, if any one of them failed. Among 600 that is likely. It now goes on while a majority is left, even without the first machine, and saves its records as it goes.

## Options

| Option | Why, or why not |
|---|---|
| Only save records, and report from those | Kept as the last resort, `bench report`. Alone, it gives no number if the loss comes before the heal |
| Replace the lost machine | Its depot's backlog and its record are gone, so it would be another experiment |
| Agree on each step by consensus | More than a benchmark needs |
| **One host, and two that stand by** | Kept. Depots are at most one step apart, so each brings its last answer to the next host, which gives it to those that lack it. A host needs a majority, so a depot that was only paused cannot start a second run |

## What a loss would have spoilt

- A dead depot's beacon ages until the loss is noticed, which would count as lag. A beacon's ages now count only once a later one shows, or at the end.
- Waiting for its last mark would count toward the number. A node's time is now when it first showed the marks of those that are left.
- All voters restart once, and then need every voter for an epoch. On many machines each is now vouched for.
- Nobody knows what it wrote. So counters are summed for each owner, and only held to a lower bound.

## Tests

`TestARunOutlivesAMachine` loses one of seven at four moments. With real processes, we stopped the first of nine with `SIGSTOP` in the outage, and killed a returning one at the heal.
The second machine reported both, a sound run and its number, and `bench report` made a report from the saved records.
