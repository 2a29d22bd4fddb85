# During the upgrade from format 8, a write gets 409 just after another depot's retry on its key

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a swarm that is still in format 8, and a write at an upgraded depot that has another's retry, but not yet the claim that made the original lose.

**Found by:** the check from outside, in 1 of 48 runs of the scenario `upgrade`. The kind and rank are model-labelled.

## How it showed

A put and a delete got 409 `conflict`, though P16 promises that a node accepts writes. Nothing is lost, and the message says to try again.

## The cause

It is the price of [an earlier fix](removed-value-comes-back-in-format-8.md): format 8 cannot record that write so that the removed value stays away. That file says what else was tried.
To wait for the claim would hide most cases, but not one in which the depot is cut off meanwhile. Finishing the upgrade ends it.

## The test

Its folder in `lab/bugs/testdata`. `lab/promises/known.go` names it only for an upgraded node in format 8, after another node's retry on the same key.
