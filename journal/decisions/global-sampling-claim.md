# Global sampling against fixed local batch sizes

## The claim

Global sampling should match centralized training, and fixed local batch sizes should not. gpsl pays for global
sampling with a coordinator that decides every quota, so the claim is worth checking.

`experiments/local_batches` trains the CNN of `examples/fashion_mnist` synchronously for 10 epochs, with a cosine
schedule, on 128 clients with two classes each. Equal clients hold 460 to 480 samples. Unequal clients follow a
lognormal with sigma 1.5, from 1 to 7,254 samples. The pool is the same 60,000 images, and no learning rate is retuned.

| Sampler | A step takes |
| --- | --- |
| Centralized | 256 samples of the shuffled pool |
| Global | 256 samples from gpsl's sampler |
| Fixed 2, fixed 16 | That many samples from every client that has any left in the epoch |
| Fixed 2, cycling | 2 samples from every client; an exhausted client starts again |
| Proportional | ceil(256 × its share) samples from every client that has any left |

## Results

Test accuracy in percent, mean of three seeds. Epoch 5 is measured at the end of that epoch, which is the worst
moment for a sampler whose clients run out.

| Sizes | Sampler | Steps | Adam, epoch 5 | Adam, final | SGD, epoch 5 | SGD, final |
| --- | --- | --- | --- | --- | --- | --- |
| | Centralized | 2,343 | 87.6 | 88.86 | 88.3 | 89.70 |
| Equal | Global | 2,343 | 87.7 | 88.89 | 88.5 | 89.65 |
| Equal | Fixed 2 | 2,400 | 82.4 | 88.80 | 83.6 | 89.50 |
| Equal | Fixed 16 | 300 | 81.7 | 83.33 | 79.2 | 83.07 |
| Unequal | Global | 2,343 | 87.9 | 88.89 | 88.5 | 89.60 |
| Unequal | Fixed 2 | 24,720 to 36,270 | 49.7 | 87.30 | 18.2 | 29.81 |
| Unequal | Fixed 2, cycling | 2,343 | 86.4 | 87.92 | 87.6 | 88.64 |
| Unequal | Fixed 16 | 3,090 to 4,540 | 50.2 | 83.01 | 37.9 | 80.47 |
| Unequal | Proportional | 2,340 | 81.7 | 88.64 | 80.8 | 89.29 |

Seeds spread over 0.7 points at most for the centralized and global samplers. Unequal fixed 2 ranges from 85.2 to
89.3 with Adam; with SGD it collapsed to 10% in two seeds and reached 69.4 in the third.

## What holds

- **Global sampling matches centralized training**, within 0.1 points, for both size distributions and optimizers.
- **With unequal clients, fixed local sizes don't.** Most clients run out early, so an epoch ends with long runs of
  tiny batches of a few classes, and takes over ten times the steps. Cycling avoids that but repeats the small clients'
  samples and skips most of the large clients', which costs 1 point.

## What doesn't

- **With equal clients and the same total batch, fixed local sizes match at the end**: −0.06 with Adam and −0.20 with
  SGD. Every batch is then a stratified sample. The 5 to 7 points that fixed 16 loses come with a batch of 2,048 and
  an eighth of the steps at an unchanged learning rate, so they say nothing about class skew.
- **Proportional local sizes come close at the end**: −0.22 and −0.41, inside the 0.5-point gate.

Both are 5 to 8 points behind at the end of epoch 5. Even a 4% difference in size ends each epoch with batches that
lack some classes. The final figures profit from the cosine schedule, whose rate is near zero during the last such
tail; a constant rate was not measured. So global sampling is needed for unequal clients and for a model that is good
at any step, not for the final accuracy of equal clients.
