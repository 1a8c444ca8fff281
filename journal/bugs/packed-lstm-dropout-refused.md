# Dropout in a packed LSTM was refused as mixing

Case `packed_lstm_dropout_refused`, found by an independent test of Tasks.

**Symptom.** A client half with `nn.LSTM(dropout=0.3)` on packed sequences was said to depend on the other samples.

**Cause.** Their lengths decide which random numbers a sample's mask gets.

**Fix.** A failed comparison is repeated without the noise of PyTorch's own `Dropout`, recurrent and `RReLU` layers.
`functional.dropout` then gets one mask for all rows too, as the `Dropout` layer does.

**Test.** tests/replica/trainer/test_output_shapes.py, and `test_functional_dropout_of_packed_values_is_no_mixing`.

**Cost.** Two more passes for each failed comparison.
