# The check's self-test judges a record that is kept

**Status:** in use.

**Summary:** CI plants each flaw in one stored record of 1.2 MB, so the self-test needs no nodes and cannot be flaky. A test also requires that every planted bug of the simulator applies. Both checks of the checks had rotted unseen.

## The problem

Neither the self-test of `lab/promises` nor the planted bugs ran in CI. When they were next run:

- One flaw was planted where it changed nothing, on a claim that removed an absent field. A fresh record showed a second such, on a feed's first request, which has no cursor.
- Seven of 33 patches no longer applied.
- The script for the patches ran the simulator outside its folder, where it stops for want of `testdata/open.txt`. So it reported any bug that needs a history as not caught. The first guess was that the day's changes had weakened the simulator's checks. They had not: the seven are caught within 118 histories, or by a tale.
- The scenario `ruin` damaged a folder that had been renamed, and so nothing.

## Options for the self-test

| Option | Cost | Why not |
|---|---|---|
| A fresh record in each run of CI | 70 s of nodes, and 2 s of processor a flaw for 33,000 requests | A flaw's first place may be one that a rule rightly allows. Two of about 45 were, in two records |
| The same, trying several places for each flaw | up to three times that | It passes a rule that catches only some cases |
| **A kept record** | about 100 s of processor; 1.2 MB with zstd, where gzip needs 5.0 | It must be made again when a rule needs a new kind of event, and has no place for the flaws of rarer scenarios |

The rarer flaws are still tried by hand, with `--self-test --scenario NAME`.

## What the new promises' rules do not ask

- **Lapsed values** are required only of values that nothing but a deadline can have taken. One that a later write may have seen is left to the rules for P1.
- **A refusal under overload** is allowed only in the scenario `flood`, whose clients send whatever the node answers. Those of `overload` wait for each answer, and may still not be refused.
  Requests that came before the node knew of the overload wait for that, up to 4 s in the first run. So "quickly" is asked of a tenth of the refusals, within a second, and the rest fall under the 30 s for any request.
