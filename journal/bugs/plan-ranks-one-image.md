# The plan took the channel rank from one image

`plan_ranks_one_image`, a lead of an independent test of the operator's tools. It has no script.

**Symptom.** One colour image before grey ones made `gpsl plan` report a third of the equations for each input value.

**Cause.** [The rank](plan-counts-normalized-channels.md) was that of the first readable sample.

**Fix.** The median of 16 samples decides. The minimum would let one blank image triple the figure for colour data. It costs 15 more loads.

**Test.** `test_one_colour_image_does_not_lower_the_exposure_of_grey_images` in `tests/planning/test_input_values.py`.
