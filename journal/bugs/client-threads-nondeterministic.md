# Two client threads gave different weights in each run

Case `client_threads_nondeterministic`, found by an independent test of the Tasks. On several threads, PyTorch adds the gradient of `tensor[indices]` in the order of arrival. Only the trainer selected the
deterministic kernel. Clients now share that code, and that gradient runs on one thread. Test: `test_several_client_threads_add_an_indexed_gradient_in_one_order`.
