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

No labelled X-rays were available, and the example's phantoms reach an AUROC of 0.999 with anything. The first comparison fine-tuned
the example's pretrained ResNet-18 (cut at `layer1`, AdamW, its loss) on Fashion-MNIST at 64 x 64: 128 synchronous steps of 32,
2,000 test images, 12 paired seeds (`experiments/quantization` at ddcf53f). Differences from float32, with standard errors:

| Activations | Gradients | Mean AUROC (0.9804) | Accuracy (82.3%) |
| --- | --- | --- | --- |
| 8 bits | 8 bits | +0.0002 ± 0.0004 | +0.2 ± 0.3 |
| 8 bits | 4 bits | +0.0002 ± 0.0002 | +0.5 ± 0.2 |
| 4 bits | 4 bits | -0.0007 ± 0.0004 | -0.2 ± 0.3 |

Its classes are coarse and its AUROC is near 1, so it could hardly fail. Of three packages about chest X-rays, two ship no images, and one
ships 16. That is too few to learn real labels, but enough for real texture. The second comparison draws four findings (a disc, an
opacity, a thin ring and a grid) at random contrasts, down to invisible, into 64 x 64 crops of those radiographs at the example's
224 x 224. It trains on 12 radiographs and tests on 3,200 crops of the other 4: 400 steps of 32, 48 paired seeds.

| Activations | Gradients | Mean AUROC (0.8586) | Deficit plus two standard errors |
| --- | --- | --- | --- |
| 8 bits | 8 bits | -0.0019 ± 0.0013 | 0.0045 |
| **8 bits** | **4 bits** | +0.0007 ± 0.0012 | 0.0017 |
| 4 bits | 4 bits | -0.0024 ± 0.0018 | 0.0060 |

All three means are within the limit of 0.005, and none differs significantly from float32. Until it got [a bottleneck](xray-bytes.md), the example took the smallest format that is
within it by two standard errors. That 4-bit gradients beat 8-bit ones is noise. On real X-rays, 4-bit activations had also kept a cosine of
only 0.85 for one batch's client-side gradient, against 0.98 for 8-bit activations or 4-bit gradients. The findings are not real, and the
runs are short and synchronous.

Two earlier designs were too noisy, and the final one has new seeds. Whole radiographs at 112 x 112 varied by 0.03 between seeds. With
a fainter grid and disc, the grid was learned in some runs only, and 16 seeds gave -0.0002 ± 0.006, -0.0013 ± 0.006 and +0.0004 ± 0.005. Pairing
barely helps: any rounding sends training down another path.

On a real cluster, the example with `qint8`, `mixed_precision` and `channels_last` wrote byte-identical weights with and without a leader
kill (16 steps at 64 x 64).
