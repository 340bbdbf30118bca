# A console with no build step and no backend of its own

## Problem

The binary must build without Node.js, the console must obey the API's access rules, and it is needed most while parts
of the cluster are down.

## Options

Only the last was built; the others were rejected on reasoning.

| Option | Why not |
|---|---|
| A framework, with the bundle committed | A generated file that nobody reviews, and that goes stale unnoticed. |
| Server-side templates | A second set of handlers that must repeat the participant scoping, and cookies, which need CSRF protection. |
| ES modules that call the public API | Chosen. Scoping stays in one place. JSDoc and `tsc --checkJs` give the types. |

A page is a list of sections that render and fail separately. Replacing a section's nodes every 2 s would drop a text
selection and could swallow a click, so `patchChildren` keeps the nodes that are equal.

Rates are differences of the groups' counters, summed only over groups that answered twice in a row. Otherwise a ledger
that returns would appear as a spike of its whole history.

## What screenshots and timing showed

- IN_DOUBT appears within seconds of a ledger's loss, long before the outcome bound. The page's first explanation said
  otherwise.
- The gateway bounds the scan for one page, so a page may be empty and still have a successor. "None." would then be a
  wrong answer. The console skips up to four empty pages and otherwise says that the search is unfinished.
- A standby finder showed 128,452 "searches due", which reads as a backlog. It is now shown for the active one only.
- A fixed two-minute axis left the charts nearly empty for the first minute; the axis now grows from 30 s.
- With 3 million obligations, no page needed tuning: the slowest of 126 loads took 183 ms, at a load average of 110.
- Cores used by an idle standard cluster, with the overview closed and open alternately for 12 s each: 1.062 and 1.044,
  0.985 and 1.016, 1.030 and 1.137. The mean difference is 0.04, against 6.7 cores at 2,000 cycles/s. The effect on
  throughput was not measured.
