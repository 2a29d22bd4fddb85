# A shorter manual

**Status:** in use.

**Summary:** the README, the architecture, the changelog and `docs/` without its formats had grown to 64,500 words, by `wc -w`. They now have about 46,000. No command or hidden check of a tested page changed.

## The problem

Each fix had added a sentence to the page that it touched, and a line to the changelog. A stranger met 86 terms in the glossary, results from ten builds, and rare cases before common ones.

## Options

| Option | For and against |
|---|---|
| Move the rare cases into the exact rules | Nothing is lost, but nothing gets shorter either |
| List only the worst open bugs | It would save 1,500 words, and hide what a test now forces us to list |
| **Rewrite each page for its reader** | Some detail is then only in the code, `--help` and this journal |

## What went

| From | Words | What |
|---|--:|---|
| The changelog | 3,300 | Fixes to work that was never released. Its steps for an upgrade stay, with the like ones joined |
| The architecture | 1,400 | Words that only one package uses, and two diagrams that repeated their lists |
| The promises | 1,350 | A table that said each promise again. Its limits stay |
| The results | 1,000 | All but the latest run of each case |
| The other pages | 11,000 | Timers and thresholds that nobody can set, figures that stand elsewhere, and tables that were lists |

About 2,200 of the words saved are only the bars of tables, which `wc` counts.

## What was false

- The feed's page said that the sink never deletes a live document's row. It does, if the renewal is at a depot that is away, and puts the row back later.
- The known issues said never to retry by filter, which the runbook taught. What is left of that is two depots doing so at once.
- The known issues had 32 of 71 open bugs under "other causes", among them the one that loses data.
- The runbook for a stolen depot only removed it, though leaves need its certificate revoked too.
- A "folder" was also a node that folds a shard. That is now a worker, except in the identifiers of `homecoming`.

## What was checked

The tutorial and about 25 documented answers were played against a local swarm with both kinds of leaf. Routes, error codes, flags and the main limits were compared with the code. The rarer timings, and the costs of leaves, were not measured again.
