# Dropout in a packed LSTM was refused as mixing

Case `packed_lstm_dropout_refused`, found by an independent test of Tasks.

**Symptom.** A client half with `nn.LSTM(dropout=0.3)` on packed sequences was said to depend on the other samples.

**Cause.** Their lengths decide which random numbers a sample's mask gets.

**Fix.** A failed comparison is repeated without the noise of PyTorch's own `Dropout`, recurrent and `RReLU` layers.
Functional dropout on packed data is still refused.

**Test.** tests/training/test_output_shapes.py.

**Cost.** Two more passes for each failed comparison.
