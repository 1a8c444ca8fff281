# The default lost eight points on a regression with an L1 loss

Case `default_loses_on_l1_regression`, found by an independent, model-run test of accuracy. At the automatic 8 × 2, the client layers probably
leave the linear fit later. [Exact training is now the default](../decisions/exact-default.md), which has the test and the cost. The automatic schedule still loses those points.
