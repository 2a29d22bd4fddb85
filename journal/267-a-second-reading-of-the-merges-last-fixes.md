# 267. A second reading of the merge's last fixes, and of six leads

**Status:** a record.

**Summary:** the three fixes of [233](233-what-the-histories-found-after-the-homecoming.md) hold. Of six failures that had not been traced, two were fixed already and four look like false alarms. One check was changed.

## The fixes

| Fix | How it was tried | Result |
|---|---|---|
| `takeWithResets` | A third depot sets the counter, having only the removal and not the retry. The original then stands | The increment stays taken |
| The same, where it leaves a Taken | The original lies in a creation whose delete later falls, and a set that saw nothing beats the removal | The increment stays taken, where in one creation it would count. A client had seen and removed it, and the model allows both |
| Increments hide no conflict | By reading | It only lists more, and only in format 9 |
| A missing spool is a damaged one | By reading | Nothing found |

## The leads

| Failure | What it is |
|---|---|
| History 1072 at `de2028e3` | The second of those fixes |
| History 113: a put does not replace a retry's copy | [A removed value that came back with its retry](bugs/removed-value-comes-back-with-its-retry.md). Written out as a tale, it passes |
| A tale in which a retried value is gone, though no write that saw it replaced it | The depot has the removal of what replaced the value's twin, and lacks the two writes between. The value is only gone early: it is gone once they arrive too |
| A tale in which an increment shows in spite of its own depot's set | That depot's clock was an hour slow, and had found the document expired. The old creation came back, and its removal beat the set by timestamp. The set is listed as a conflict |
| A write was given up and is not listed as recovered | An operator had retried it, and the epoch has the copy. The check now accepts just that. If such a retry falls, the original is recovered (`TestARetriedValueOutlivesAnOriginalThatIsGivenUp`) |
| A claim is taken back as spent, though an empty patch followed it | By reading, any entry of that patch would have kept the claim, so it made none |

The last stays among [the leads](183-leads-that-have-no-reproduction.md) until the model allows for it.
