# A frozen run commits groups of windows

## Questions for separate machines

On one host, five replicas share one disk and a loopback, so it cannot show what a state costs on a link.

1. With 300 MB and 1 GB of state, what share of the limit does a frozen run reach, before and after?
2. How long is it from a leader's SIGKILL under that load to the first commit of new steps?
3. Once states no longer queue, which process or link sets the rate?
