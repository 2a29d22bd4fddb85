# A renewal brings back the fields of a creation that a fast clock had cleared away

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a depot whose clock is an hour fast, and that creates a key with a `ttl`, finds it expired and creates it again. Another depot has created the key too, and renews the merged document twice. The second renewal shows the first creation's fields again. Nothing is lost.

**Found by:** a developer, in one of about 60,000 fresh tales of retries with deadlines.

## How it showed

A depot showed `{}`, and gave the document a new `ttl` by a write with no fields. It then showed `{"e":true}`, which the fast depot had written and later found expired.

## The cause

This is from reading the entries. Whether a clearing holds depends on the deadline that the cleared creation goes by, and that was the one which the first renewal had set for both creations. The second renewal was not meant for the cleared one, but took the first's slot. The creation then went by its own deadline, an hour ahead, and so its clearing was void.

## What is left to try

No fix has been tried. A renewal could keep the deadline that its writer's last one had given to a creation which has since been cleared.

## The test

`lab/bugs/testdata/renewal-shows-a-value-that-a-fast-clock-had-cleared` is expected to fail.
