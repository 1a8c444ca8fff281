# One alias table, and every extension object watched

**Problem.** A state holds each tensor as a copy. 0.4.0 recorded views for each attribute store alone, and only for tensors. So a failover
silently detached a NumPy view, a view of another owner's tensor, and an initial tensor whose `data` a step had assigned.

**Decision.** A save sorts the byte ranges of the arrays of all stores, the parameters, the buffers and the optimizers' state, and records each
group of overlapping ones. A restore rebuilds a group only where no value changes. That is state format 5; the views of format 4 are converted.

| Option | Result |
| --- | --- |
| Replay each window from a restored state | It flagged all 5 known cases, but missed 4 if the failover directly followed the change, and doubles the trainer's work. |
| The table, pausing if no attribute holds the base | The prototype. It would pause on `self.mean, self.variance = x.chunk(2, 1)`, whose ranges interleave. |
| The table, with new memory for such a group | Chosen |

A wrong guess: the client half's table seemed necessary only if a store had saved an array. A hook's new view is at first only among the client
update's changes, so a failover after exactly that window lost it. That table is now written whenever the update runs the Task's code.

**Cost.** Milliseconds for one whole save, which happens in every step at one step a window: the 10th percentile of three alternating runs on a busy machine.
Without a tensor in an attribute, no table is built.

| Task | 0.4.0 | Now |
| --- | --- | --- |
| Synthetic | 1.09, 1.36, 1.04 | 1.12, 0.96, 0.98 |
| Perceptron | 0.92, 1.10, 0.66 | 0.96, 0.70, 0.67 |
| Perceptron with class weights | 1.05, 1.09, 0.73 | 1.04, 1.01, 0.98 |
| DenseNet-121 | 139, 122, 132 | 104, 105, 129 |
| DenseNet-121 with class weights | 138, 98, 154 | 149, 127, 137 |

The best runs put the table at about 0.3 ms for the perceptron and 25 ms for DenseNet-121.

**Extension objects** were watched only if the code named them, which a computed name escaped. Now every one's pickle is compared. The prototype
also refused those without a pickle. A Task may hold such an object only for its dataset, so that refusal still needs the code to name it.
`getattr`, `vars`, a getter and a list literal all escaped that, and a failover changed the weights by 2%. They now count, and a computed name counts for every attribute.

That list of syntax still missed `attrgetter("hasher")(self)`, and six more test Tasks: an alias of `self`, two partial functions, a passed helper,
a list's item and a model's attribute. So the default is now the opposite: an object without a pickle is refused unless no step can reach it.

| Option | Result |
| --- | --- |
| Refuse all | Not built. It refuses an OpenCV filter that only the dataset uses. |
| A proxy that raises at each use | Not built. It would have to replace every reference, including those in a partial function. |
| Follow only named attributes through the user's objects, and all references of anything else or anything passed on | Chosen. All seven are refused. A Task with a lock, a logger, a file, a pattern, a thread pool and a dataset's helper is accepted, which the earlier rule refused. |

It is conservative: an unpicklable object in either model, or one that the steps only write to, needs `state_dict`. A library's globals are still not searched.
