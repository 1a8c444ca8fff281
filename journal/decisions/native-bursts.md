# Many steps in one native call

## The problem

The reference's trainer took 0.45 to 0.6 ms a step, of which the [native program](native-step.md) was 53 to 60%. The rest was Python between the steps, with cold caches, and page faults in the window's gradients.

## The design

If the replayed pass is one native program and the optimizer is Adam or AdamW, the scheduler runs through a whole burst first. One call then copies each step's rows, runs the program, copies the gradients and steps the optimizer.
Any other model, clipping, and rows that need a conversion keep the loop in Python.
