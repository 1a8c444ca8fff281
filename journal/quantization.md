# 8-bit and 4-bit rows

## Problem

At 10 Mbit/s, the largest clinic uploads bfloat16 activations of ResNet-18's `layer1` for 36 hours an epoch.

## The format

Each row carries a float32 scale and a zero point for each of its channels: 320 bytes beside 200,704 codes.

| Option | Verdict |
| --- | --- |
| Scales for a batch or a window | A row's values would depend on its chunk, and gateways could not reorder rows as opaque bytes. |
| Symmetric codes | Half of them are unused after a ReLU. |
| Minimum and scale | Zero is then inexact, which biases sparse gradients. |
| **Scale and zero point** | Chosen. |
| Stochastic rounding | Not built. It needs a random key for each row and doubles the error's variance, and nearest rounding lost nothing measurable. |

These were judged by argument; only the chosen format was measured. The client's gradient treats the rounding as the identity.
Scales are float32 because gradients are far below float16's range. With 7 x 7 channels they add 10% to 8-bit codes.

## The X-ray example's setting

No real X-rays were available, and the example's phantoms reach an AUROC of 0.999 with anything. The comparison therefore fine-tunes
the example's pretrained ResNet-18 (cut at `layer1`, AdamW, its loss) on Fashion-MNIST at 64 x 64: 128 synchronous steps of 32,
2,000 test images, 12 paired seeds (`experiments/quantization`). Differences from float32, with standard errors:

| Activations | Gradients | Mean AUROC (0.9804) | Accuracy (82.3%) |
| --- | --- | --- | --- |
| 8 bits | 8 bits | +0.0002 ± 0.0004 | +0.2 ± 0.3 |
| 8 bits | 4 bits | +0.0002 ± 0.0002 | +0.5 ± 0.2 |
| 4 bits | 4 bits | -0.0007 ± 0.0004 | -0.2 ± 0.3 |

All three are within the limit of 0.005. The example takes 8 bits both ways. The runs are short and the classes coarse, and on real
X-rays 4-bit activations had kept a cosine of only 0.85 for one batch's client-side gradient, against 0.98 with 8 bits. 4-bit gradients
look harmless, but shorten only the download.

On a real cluster, the example with `qint8`, `mixed_precision` and `channels_last` wrote byte-identical weights with and without a leader
kill (16 steps at 64 x 64).
