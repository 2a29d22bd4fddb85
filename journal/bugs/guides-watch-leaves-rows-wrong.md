# A copy that is kept by the guide's JavaScript has rows that stay wrong

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A program that copied this from the guide or its example at f4a07a2b has the fault, and must be changed.

**Found by:** a model following `docs/applications.md` on real nodes. The kind and rank are model-labelled.

## How it showed

4 to 7 rows of 1,000 stayed out of date under load.

## The cause

The recipe showed events while its scan was on its way, and the scan's older answer then replaced them.

## The fix

Each event waits for the work of the one before.

## The test

`e2e/console/recipe.test.js` runs the recipe as it is printed, in a browser, through a restart of the node.
