# A clinic's rate: loader processes, reduced decoding and the pixel cache

## Problem

In a trial of 0.6.0 with full-size DICOM phantoms, decoding at the largest clinic bounded the epoch: 40 hours with JPEG 2000.
A client on 4 cores delivered about half of a plain DataLoader's images a second. Only `ImageDataset` used several cores.

`benchmarks/clinic_rate.py` has the figures below: one real client on 4 cores, 3000 x 2500 phantoms of 12 bits, the frozen X-ray example.
Releases alternated three times on an idle 32-core AMD EPYC machine, with the rows of one release running at the same time on separate cores.

| Images/s, three runs | 0.6.0 | Now | DataLoader, beside "Now" | Decodes of a sample, 0.6.0 and now |
| --- | --- | --- | --- | --- |
| JPEG lossless | 21.2, 21.6, 21.0 | 29.3, 30.4, 32.5 | 27.3, 26.8, 37.3 | 1.167, 1.009 |
| JPEG 2000 | 3.5, 2.0, 3.6 | 52.2, 59.5, 62.8 | 44.8, 38.3, 49.7 | 2.0 to 2.9, 1.006 |
| An ordinary dataset class with an augmentation | 1.8, 1.8, 1.9 | 31.1, 33.2, 34.8 | 25.0, 23.8, 32.7 | 8.6, 1.05 to 1.07 |
| JPEG lossless with the cache, 6 epochs | | 67.0, 76.2, 86.9 | | 0.167 |

0.6.0 ran on fewer images (768, 128 and 64, against 1,536, 3,072 and 1,536), so its 128 or more probe loads weigh more. Without them, its bound is 3.8
images/s for JPEG 2000, and about 3 for the ordinary dataset. The JPEG 2000 gain is therefore 14 to 16 times against that bound.
The host delayed the first two runs of "Now" (24 to 27 s of waiting cores, against 2 s in the third). The third is the fairest for the DataLoader,
and there the client has 87% of its rate with JPEG lossless. The target was 90%. The runs last 47 s, and the client's time includes the forks,
the decoders' start and the last commit.

The limit for JPEG lossless is 4 cores / (about 100 ms of decoding + 22 ms of the main process) = 33 images/s. libjpeg-turbo's entropy decoder takes 67 ms
of that. The two other lossless decoders of imagecodecs took 94 and 126 ms.

## Where the main process's time went

It used 80 to 86 ms for each row, and now uses 22 to 24, of which the layers are over 70% by sampling. With `client_threads = 4`, OpenMP's threads wait at
each kernel's end by spinning 300,000 times, on the cores that the decoders need. Child processes already had a lower `GOMP_SPINCOUNT`, but the deployed
client is nobody's child. It now sets 1,000. That change landed with the loader processes, so its own gain is not measured apart: together they
gave 18.7 to 25.1 images/s and 95 to 18 ms a row, in one run each on a busy machine.

## One mechanism for all datasets

| Option | Verdict |
| --- | --- |
| Threads | The global generators are shared, so an augmentation would depend on timing, and Python code holds the interpreter lock. |
| Spawned workers that call `load_dataset` | Each repeats a listing that can take minutes, and a database may open only once. |
| Forked workers, one chunk each | It keeps 0.6.0's random numbers. But an exact step has one chunk, which would load on one core. |
| **Forked workers, one sample each** | Chosen. Each sample needs its own seed, so only new runs get it (`has_sample_seeds`). Earlier runs and `load_batch` use whole chunks. |

- Seeding three generators costs more than a small sample's load. So a dataset gets one seed for each load until it first draws a number, which gives the same bits.
- A sum over 32,768 or more values is rounded by the thread count, and a forked process cannot use OpenMP. So every load has one thread, also in the client.
- `torch.stack` keeps the channels-last format of its inputs, and that selects kernels. So a sample's strides travel with it.
- A DataLoader's workers share the offset of a file that the dataset holds open, and then read each other's bytes. Such a dataset was correct in 0.6.0,
  so each process opens its files again, and gets dead descriptors for sockets. Whatever fails or hangs there is loaded by the client.
- The processes start after 0.3 s of slow loads. A decision from the constructor's probes failed on paper: a decoder's start makes small images look slow,
  and the cache of recent pixels makes large ones look fast.
- A plain dataset was loaded 2 or 4 times, to find in-place changes of stored samples. In a forked copy such a change reaches nothing but a later load in that
  process. So a process checks one load in 256, and each repeated sample whose values differ.
- The first version kept a hole of 0.6.0's thread pool: an upload read a sample's version after its early load, so a file that was deleted in between was
  never withdrawn. A result now carries the version from before its load.

## The extra decodes

`SampleLoader`'s constructor loads about 50 samples, nearly all the same few rows, for each dataset that it wraps. The signatures and content probes that
[manifests](manifests.md) have replaced loaded the rest. A cache of 32 MiB of recent pixels, keyed by the file's version, removes the repeats for `ImageDataset`:
1.166 to 1.024 decodes (640 and 2,048 images), and 1.006 with manifests (3,072). An ordinary dataset still has about 60 extra loads in each epoch.

With shifts of 20 s, `ImageDataset` had 1.008 decodes for each of 4,096 samples, and an ordinary dataset about 50 to 80 repeated loads for each return.
Those are the samples that were loaded ahead, or not yet delivered, when the hours ended. Keeping them would send a sample hours after its deletion.

## Reduced decoding

Pillow's OpenJPEG can skip resolution levels. imagecodecs' cannot. At 224 px, a whole decode took 42 ms instead of 1,059 (CPU time, 12 phantoms). The pixels differ by
0.009 on average and 0.10 at most, with a correlation of 0.9996, partly because the darkest and the brightest pixel change. No accuracy on real findings is measured.

- Pillow shifts 12-bit values to the top of 16 bits, and offsets signed ones. It rounds the reduced size to the nearest pixel where the codec rounds up,
  so the decoder corrects that size first.
- Padding, lookup tables and overlay bits are codes, and their average is meaningless. Those files are decoded fully.
- The setting is a part of a pixel digest's size. So an evaluation decodes a validation image as training did, and still finds a copy of the file. A copy in
  another format now has other pixels. That is why the setting is off by default.

## The pixel cache

It has one file for each image, because a withdrawal must delete one, and 200 kB make the file system's overhead small. It stores float32, so a hit equals a miss.
A full cache admits nothing: with a uniform order, least-recently-used eviction would have fewer hits than any fixed subset. A withdrawn image is usually never
loaded again, so a separate process compares the entries with the labels file and the images, also between runs.
Subtracting the first epoch, a cached one ran at about 130 images/s in the third run, bound by the layers.

## Unreadable samples

With 1% unreadable and `load_batch`, nine chunks in ten were searched row by row. Bisection, and no random probes after a request that is itself a large
random sample, leave 0.2 calls for each sample. A first version that also tested a half that had to fail needed 0.23.
