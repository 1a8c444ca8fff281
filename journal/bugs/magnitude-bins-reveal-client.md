# The bound of a sum was a histogram

Case `magnitude_bins_reveal_client`, found by an independent test of the privacy. Each client wrote a tensor's largest magnitude to the word of
its exponent, and the masks cancel in each word. A client that was alone in its range showed one sample's largest input value within 1%.

| Option | Verdict |
| --- | --- |
| One word, and a flag for an overflow | The leader would have to search for the unit, with a repetition for each try. |
| One integer of 300 bits | Masks and sums need carries, and the exact sum's low bits still show the smallest term. |
| The magnitude in every unit, wrapping around, with noise | **Chosen.** Each word of the sum is the total in one unit. |

Without the noise, the rounding errors would show the small terms again. It is seeded by the gradient, so units still do not depend on timing or keys.
The test compares each word's distribution for two ways to share one total: `test_no_word_of_the_sum_shows_how_the_clients_share_its_bound`.

Cost: two more words for each tensor, and a bound that is up to 25% too large, so that the noise of 65,535 clients cannot hide an overflow.
