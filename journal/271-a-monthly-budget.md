# A monthly budget

**Status:** in use.

**Summary:** A leaf keeps within its budget by a token bucket that may go into debt, and that fills at what is left of the budget over what is left of the month. A simulated month of 744 hours ended at 100.00% of its budget, with a view at most 47 minutes old.

## The problem

A ship pays by the month. What an update costs depends on the whole swarm's writes, and is known only once it has come. The leaf's own writes must never be held back, and they count too.

## The options

These were weighed, and only the last was built.

- **Stop at the limit.** The view is fresh for a week, and then three weeks old.
- **A fixed rate.** What an outage saves is lost, and what the leaf's own writes overspend is never made up.
- **What is left, over the time that is left.** It evens out both, and needs nothing stored but the month's count, which a node keeps anyway.

After each update the leaf waits until its debt is paid. A longer wait makes the next update cheaper for each write, so the pace settles by itself.
The bucket holds two hours at most, so that a return from an outage does not spend days at once.

Debt alone could overrun at the month's end. So each want says how many bytes are left, and the upstream ends an update before a part that would pass that.
