# The plan reconstructs inputs with trained decoders

**Problem.** For a pretrained ResNet-18 cut at `layer2`, with `qint4`, on 16 real chest radiographs, `gpsl plan` printed "Input reconstructed: 3%",
and the X-ray example recommended that cut "to reveal less". A small decoder shows lungs, heart and ribs there. The plan only ran L-BFGS from the mean image,
which has no prior on images. The docs called that a lower bound, but the output did not.

**Rule.** No test can show that inputs are safe. So every result is a range that ends at 100%, the conclusion in words is the same for any figure,
and the JSON has both. The decoders only raise the lower end.

## Options

The radiographs are those of [the quantization study](../../experiments/quantization): 12 for training, with random affine and contrast changes, and every fourth held out.
The figure is the pooled squared correlation. Times are for `layer2` on 2 threads, without 4 s for the activations. All are single runs.

| Decoder | `layer1`, 80 bottleneck channels | `layer2` | Time |
| --- | --- | --- | --- |
| Closed-form ridge regression from 1 x 1 positions to a patch | 0.49 | 0.49 | 0.1 s |
| The same from 3 x 3 | 0.80 | 0.71 | 1.7 s |
| The same from 5 x 5 | 0.85 | 0.76 | 12 s |
| Network of 64 channels and 3 scales, 300 steps of 4 images | 0.88 | 0.80 | 6 s |
| The same with a squared loss; with 4 scales | 0.88; 0.87 | 0.81; 0.79 | 6 s |
| 32 channels, 600 steps | 0.90 | 0.82 | 6 s |
| 64 channels, 600 steps | 0.91 | 0.84 | 12 s |
| **64 channels, 1,200 steps** | 0.93 | 0.87 | 23 s |

Four dilated layers of 128 channels took 106 s in all, and gave 0.74 to 0.90 for single images at `layer2`, against the training images' mean. The chosen network gave
0.77 to 0.90 by that measure. The closed forms understate by 8 to 16 points, so the 1 x 1 fit only selects the activations' layout and ends easy cases early.
The figure still rises with the steps, so `--iterations` scales them.

| Further change | Result |
| --- | --- |
| Whitening the channels | None: 0.917 to 0.912, and 0.844 to 0.845 |
| L-BFGS on a 7 x 7 or 14 x 14 correction. I guessed that it would repair the regional brightness. | 1 to 11 points worse |
| **25 iterations of L-BFGS on all pixels, from the decoder's result** | 1 to 2 points at `layer1`, and none at `layer2`. It also inverts wide linear layers exactly. |
| **445 examples** instead of 222 | 0.874 against 0.867 |
| **bfloat16 where the CPU has it** | 1.7 times as fast |

The command gives 94% and 88%, and 97% on the example's phantoms at 96 pixels. `layer1` with `qint8` gives 0.949, `layer3` 0.65, `layer4` 0.26, and two blocks of a randomly
initialized ViT 0.99. On an overloaded machine, a ResNet's cut took 60 to 78 core-seconds: 10 to 30 for the examples, 30 to 45 for the network, and 7 to 18 for the search.

## Failures

- Starting the search only from the decoder's result gave 0.11 for a projection that keeps 0.25 of the dimensions. The decoder's noise stays in the null space.
  Small inputs now also get a search from the mean.
- If no linear fit works, noise chose the layout, and the network got 0.03 instead of 0.40. The input's aspect ratio now breaks such ties.
- Ridge regression onto one-hot tokens recovered none of 8 ids from an embedding of width 4. Discriminant analysis recovers all, and so it does for 30,000 ids
  behind one random transformer layer.
- With 4 threads at a load of 76 on 32 cores, the command had not finished after 10 minutes. Threads for idle cores only made the figure depend on the load
  (0.7574 with one, and 0.7579 with two). The decoders use one thread. The X-ray example's whole plan then took 139 core-seconds.
- A later cut with a higher best result replaced all results of an earlier one. Of two input tensors, one was then stated as 0% at the current cut, where its test gave 75%.
  Each tensor now keeps its own best result, and the picture shows that result.
- Copies of a sample were on both sides of the test, and a hash of the input scored 0.34 for images and 1.0 for rows. Without copies, both are 0.
  With four shifted images of each patient, shared patients gave 0.89 and separate ones 0.81. That error overstates the risk, so it is only documented.
- Integer measurements and `int64` images were tested only as tokens, and scored 0. As numbers, they score 1.0 and 0.79.
- Flattened radiographs behind `Linear(4096, 256)` scored 0.33 and had no picture. Kernel ridge regression gave 0.42, and the variations of images give 0.74.
  A row is a square image if its differences at a lag of one side have less than half the variance of those at half that lag. That ratio was 0.08 for
  radiographs, 0.16 to 0.28 for Fashion-MNIST, and at least 0.74 for 200 random tables. On 1,024 Fashion-MNIST rows, the plan gives 0.81 and the kernel method 0.83.

## Limits

The test is weak where the order is lost or mixed, as after an `EmbeddingBag` or a GRU's last state (0 to 9%), and for flattened images that are not square.
Orthogonal matching pursuit found all words of such a bag, 10 of 500 at a width of 128. Those results print as inconclusive. With few held-out values, chance raises the figure.

**Test.** `tests/planning/test_reconstruction.py`. On the inputs of its seeded layout test, which requires 0.8, release 0.4.0 gives 0.15 to 0.52.
