"""Trains one of `rivals.py` as the quantization study does, and prints a JSON line. It needs `gpsl[xray]`.

    python experiments/upload_bytes/screen.py RADIOGRAPH_DIRECTORY RIVAL[*CLIENT_RATE_FACTOR] SEED STEPS

journal/decisions/xray-bytes.md summarizes `results.jsonl`.
"""

import json
import sys
from pathlib import Path

import torch
from rivals import build_halves, round_rows

sys.path.append(str(Path(__file__).parents[1] / "quantization"))

import findings
import study
from xray_task import compute_default_metrics, compute_masked_bce_loss, read_weights


def train_rival(directory, name, seed, step_count):
    torch.manual_seed(seed)
    rival, _, rate_factor = name.partition("*")
    client, server, bits = build_halves(rival, read_weights("hf:timm/resnet18.a1_in1k"), findings.CLASS_COUNT)
    model = torch.nn.Sequential(client, server).to(memory_format=torch.channels_last)
    client_group = {"params": client.parameters(), "lr": study.LEARNING_RATE * float(rate_factor or 1)}
    optimizer = torch.optim.AdamW(
        [client_group, {"params": server.parameters()}], study.LEARNING_RATE, fused=True
    )
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, step_count)
    training, test = findings.read_radiographs(directory)
    for images, labels in study.iterate_batches(training, step_count, seed):
        optimizer.zero_grad()
        activations = client(images)
        received = round_rows(activations, bits).requires_grad_()
        compute_masked_bce_loss(server(received), labels).backward()
        if activations.requires_grad:
            activations.backward(round_rows(received.grad, 32 if bits == 32 else 4))
        optimizer.step()
        scheduler.step()
    model.eval()
    with torch.no_grad():
        parts = [(model(x), labels) for x, labels in study.iterate_batches(test, study.TEST_BATCH_COUNT, 0)]
    metrics = compute_default_metrics(*map(torch.cat, zip(*parts, strict=True)))
    return {"name": name, "steps": step_count, "seed": seed} | metrics


if __name__ == "__main__":
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    print(json.dumps(train_rival(Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:]))))
