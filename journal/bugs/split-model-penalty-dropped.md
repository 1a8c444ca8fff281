# A penalty on the unsplit model's first layer was dropped

Case `split_model_penalty_dropped`, found by an independent test of the Tasks. The run's weights equalled those without the penalty.
Each builder makes its own unsplit model, so the gradient went to the unused client-side layers of the server half's copy, where the leader's check did not look.

It now searches both copies, and refuses the Task before step 1, at no cost. Test: `test_penalty_on_a_client_side_layer_of_the_unsplit_model_is_refused`.
