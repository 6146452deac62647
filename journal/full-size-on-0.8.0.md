# The whole final after the redesign: where the time goes

**The questions,** set before the runs:

1. On 36 hosts: do the budgets hold in sites of 25 real edges with 1,200 viewers each, and have bundles lengthened the typical wait?
   One machine can play that many edges, or that many viewers an edge, but not both. This run also tries the scripts before they hold 240 hosts.
2. On 36 hosts again: do the viewer loops' halves and the judging of starved machines hold where time is really stolen? A fault in them would waste the large run.
3. On 240 hosts: does the main job now run to its end with 1.2 million viewers, through the loss of two sites and the leading origin, and where does its time go?
   [Release 0.7.0 collapsed there](full-size-on-0.7.0.md), and only that size shows what grows with the number of edges.
