"""Times several ways to run the synthetic server model's forward and backward pass, in alternating turns."""

# ruff: noqa: E402

import random
import statistics
import time
import warnings

from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm, set_thread_count

load_native_sgemm()

import torch
from torch import nn
from torch.fx.experimental.proxy_tensor import make_fx

from gpsl.replica.trainer.cpu.captured_step import CapturedPass, PassResult

TURN_STEPS, TURN_COUNT = 32, 40
MODEL = nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 14))
PARAMETERS = list(MODEL.parameters())
BATCHES = [(torch.randn(256, 32).relu(), torch.randint(14, (256,))) for _ in range(TURN_STEPS)]


def compute_loss(inputs, labels):
    return nn.functional.cross_entropy(MODEL(inputs), labels)


def build_eager_pass(forward):
    def run_pass(inputs, labels):
        for parameter in PARAMETERS:
            parameter.grad = None
        inputs = inputs.detach().requires_grad_()
        loss = forward(inputs, labels)
        loss.backward()
        return PassResult(loss.detach(), inputs.grad)

    return run_pass


def trace_graph():
    """Return the pass as a graph of operators. Nothing guards it against a change of Python state."""

    def compute_gradients(inputs, labels):
        loss = compute_loss(inputs, labels)
        return loss, *torch.autograd.grad(loss, [inputs, *PARAMETERS])

    graph = make_fx(compute_gradients)(BATCHES[0][0].clone().requires_grad_(), BATCHES[0][1])
    for node in graph.graph.find_nodes(op="call_function", target=torch.ops.aten.detach.default):
        node.replace_all_uses_with(node.args[0])
        graph.graph.erase_node(node)
    graph.recompile()
    return graph


def build_rivals():
    graph = trace_graph()
    with torch.no_grad():
        script = torch.jit.trace(graph, BATCHES[0], check_trace=False)

    @torch.inference_mode()
    def run_script(inputs, labels):
        with torch.jit.optimized_execution(False):
            return script(inputs, labels)

    def compile_to_script(_graph, _example_inputs):
        """Only Dynamo's guards matter to the time, so this ignores the call's own batch."""
        return lambda *_: run_script(*BATCHES[0])[:1]

    eager_pass = build_eager_pass(compute_loss)
    aot_forward = torch.compile(lambda *batch: compute_loss(*batch), backend="aot_eager", dynamic=False)
    return {
        "eager": eager_pass,
        "aot_eager": build_eager_pass(aot_forward),
        "FX graph, unguarded": torch.inference_mode()(graph.forward),
        "TorchScript, unguarded": run_script,
        "TorchScript behind Dynamo": torch.compile(compute_loss, backend=compile_to_script, dynamic=False),
        "CapturedPass": CapturedPass(eager_pass, lambda *batch: batch, [compute_loss], PARAMETERS).run_pass,
    }


def main():
    warnings.simplefilter("ignore")
    set_thread_count(1)
    rivals = build_rivals()
    durations_us = {name: [] for name in rivals}
    for _ in range(TURN_COUNT):
        for name in random.sample(list(rivals), len(rivals)):
            started_at = time.thread_time()
            for batch in BATCHES:
                rivals[name](*batch)
            durations_us[name].append((time.thread_time() - started_at) / TURN_STEPS * 1e6)
    for name, values in durations_us.items():
        print(f"{name}: median {statistics.median(values):.0f} us, least {min(values):.0f} us")


if __name__ == "__main__":
    main()
