# The default lost two points on a classification of spirals

Case `default_loses_on_spirals`, found by an independent, model-run test of accuracy. With Adam at 0.001 the automatic schedule is 8 × 2, and
the model probably leaves its initial plateau later. [Exact training is now the default](../decisions/exact-default.md), which has the test and the cost.
The automatic schedule still loses those points.
