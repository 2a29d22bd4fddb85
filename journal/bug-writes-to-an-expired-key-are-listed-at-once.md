# After three creations with different deadlines, a key reads as absent and a plain write to it is at once listed as expired

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** Rare: three depots must create one key at once, one must make two of those permanent, and another find a different two expired; nothing is lost.

## How it showed

A shrunk tale. A patch of an absent key was acknowledged, and the key stayed absent, with the patch listed as `expired`.

## The cause

A reader goes by the creation's own deadline, which has passed. Its clearing is judged by the write that lifted that, and so is void. That write lies in a creation which was cleared by a third one's deadline, so it is not inherited.

## The fix

None has been built. What is left to try: in `judgeClearings`, have a creation inherit the Expiry that governs it from any cleared creation, so that readers and clearings always go by one deadline.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/writes-to-an-expired-key-are-listed-at-once/run`, which is expected to fail.
