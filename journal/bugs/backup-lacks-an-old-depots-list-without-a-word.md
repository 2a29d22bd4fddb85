# A backup lacks the list of a depot on 450e2491, and does not say so

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an old depot that is in touch, and does not answer.

**Found by:** a model reading the code and the documents, at f4a07a2b. The rank is model-labelled.

## How it showed

The backup ended with no warning.

## The cause

A list counted as short only if the swarm had been told of copies of it.

## The fix

A backup names every old depot in touch that does not give its list. What one that is out of touch has never copied is on its disk alone, as its unsent writes are.

## The test

`TestABackupSaysSoIfAnOldDepotDoesNotGiveItsList` in `e2e`.
