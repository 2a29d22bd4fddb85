# At a home whose clock is fast, `EXPIREAT` deletes a zone's document, and its values are in no list

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a home that boots cut off with a fast clock, and is vouched for or set as never put back.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

A hold that was given an hour was at no depot seconds later.

## The cause

[The fix for other keys](fast-clock-turns-a-redis-expireat-into-a-delete-and-keeps-no-value.md) left zones out.

## The fix

A home whose clock is unchecked refuses a time that seems to have passed, and names `DEL`. Its answer is final, and it cannot know whether the time has passed.
The script first required that the home take the command. It now also goes on after that refusal, and its verdict is unchanged.

## The test

`lab/bugs/testdata/fast-clock-still-turns-expireat-into-a-delete-in-a-zone` stages it on real nodes.
