# The case `unscaled_input_column` fails by chance on some CPUs

The case compares the accuracy of three seeds with plain PyTorch under other sample orders, and fails if the deficit exceeds 0.5 points by one standard error.
On an Intel host it failed with a deficit of 2.77 ± 1.91 points. Release 0.5.0 gave the same three accuracies there, to the last printed digit.

Its Task is chaotic: two orders of plain PyTorch differ by up to 13 points. Seeds 4 to 27, which were chosen before they ran, gave a deficit of -1.27 ± 0.92 points at 853a9a61. The product was not changed.
