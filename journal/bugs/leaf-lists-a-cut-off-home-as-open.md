# A leaf lists a zone as open while its home is cut off

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Any leaf, while a home is out of touch.

**Found by:** a model testing the console, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

A minute after the home was cut off, the leaf said `open`, and writes failed.

## The cause

A leaf takes every depot to be in touch while it has an upstream.

## The fix

For that list it asks its upstream, which costs a round trip. An upstream on an older release cannot say.

## The test

`TestALeafListsAZoneWhoseHomeIsCutOffAsUnreachable` in `lab/leafsim`.
