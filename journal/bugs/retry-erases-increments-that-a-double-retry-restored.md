# A retry erases increments that an earlier double retry had restored to the same counter

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes two depots that each retry the same two entries of a deleted counter before they hear of each other, while one deletes the document in between and the other adds to it. Retrying that last increment then takes the second entry's out of the counter. Retry at one depot only.

## How it showed

The check against the promises found it in `retries` (seed 297691, at `mix/settle/38/` and `mix/settle/229/`), soon after [two retries of one entry became the same write](delete-after-a-double-retry-is-undone.md).
With the swarm at rest, a counter stood at 1,048,576, and one entry held an increment of 16,384. The retry of that entry left the counter at 16,384, and nothing was listed.

In the reproduction the counter is 10, and a retry of 100 gives 100. That happens in all four orders of the retries, if the depot added before its second retry, and in none if it added afterwards.

## The cause

The depot's second retry wrote its copy into the document that the other had deleted. That copy was not listed, since its twin showed. To retry or discard the depot's entry there took every running total of that depot in the field, the hidden copy too.
But it handed over only the copies that were no later than the entry's last change. A copy that is gone and was not handed over counts as replaced, and so its twin left the counter.

The model does see this: told as a tale, the story breaks a rule once an epoch has made the retry final. No random tale had drawn its twenty steps.

## The fix

A retry or discard takes only those copies that it hands over (`editor.take`). The hidden one stays as it was.

A review played 8,000 short stories of retried and discarded increments among epochs. None counted twice, and none was lost without a discard.

## What it cost

Nothing.

## The test

`TestSettlingAnEntryLeavesTheTwinsOfWhatItHides` in `internal/crdt`, and the tale `retry-leaves-a-twin-that-its-entry-hides` in `lab/sim`. The reproduction is `lab/bugs/testdata/retry-erases-increments-that-a-double-retry-restored/run` (at `ad775b05`), on three real nodes.
