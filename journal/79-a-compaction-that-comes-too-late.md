# A compaction that comes too late

**Status:** in use since `c6e7e6c`. It narrows a rule of [entry 57](57-when-to-compact.md).

**Summary:** the swarm compacted as a storm of returns began, to spare the returning depots the changes since the last epoch. At full size the fold ended after they had taken in those changes,
and they then fetched them a second time. A node now proposes that epoch only if its own folds are quick enough.

## The problem

Entry 57 measured the rule at 3% of the data and of the links' speed. There a fold takes a moment, and a fetch takes as long as at full size. So the new epoch always came first.

At full size a fold takes 7 to 40 s on a quiet core, and in a storm it shares that core with everything else.

- On `churn`, a fold ended 24 s after the heal. The returning depots had swapped at 14 s, and were taking in runs. They could not fold the cut, so they fetched the candidate, and the commit came at 70 s.
- On `scatter`, the fold that we watched was still running after 160 s.

## The options

| Option | Verdict |
|---|---|
| Delete the rule | It is a real gain where links are slow compared with processors: 111 s against 168 in entry 57 |
| Have returning depots wait for the new epoch | Every return would then pay for a fold, and for a vote that may fail |
| **Propose only if the overlay would take four of this node's last folds to cross a downlink** | Chosen. It needs no new state. The four allows for a shared core, the vote and the fetch, and has not been tuned |

A node that has not folded since it started has no such time, and proposes as before.

## Result

One run each of `churn` at full size, with the same seed, on the same 30 two-core VMs with injected delay and loss.

| | Converged, s | Received by a returning depot, MB | Peak memory, MiB |
|---|---|---|---|
| before | 66.0 | 102 | 1,132 |
| after | 48.6 | 80 | 807 |
