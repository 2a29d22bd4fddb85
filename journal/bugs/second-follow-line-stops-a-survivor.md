# The runbook for a lost majority left a survivor unable to start, if its third step was run twice

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a second run of that step at one depot: after an interruption, with a new ticket, or at a later refounding. Nothing was lost.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

The node refused its settings, which had two lines for `follow`.

## The cause

The step appended the line. Yet the page itself tells its reader to refound again and give everyone the new ticket.

## The fix

The step takes any earlier line away first. So does the runbook for a fork, with `join-without-majority`. A node still refuses a setting that is given twice, since it cannot know which is meant.

## What it cost

Nothing.

## The test

`TestRunbooks/lost-majority.md` in `e2e`, where one survivor now has such a line before the step.
