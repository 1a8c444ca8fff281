# Saturated pixels of a lossy DICOM frame became black

Case `lossy_dicom_wraps_to_black`, found by an independent check of the fixes.

**Symptom.** The decoder returned 4,096 for 12 bits, which loaded as 0.

**Cause.** [The masking of overlays](compressed-dicom-keeps-overlay-bits.md) also applied to lossy frames.

**Fix.** Those are clipped.

**Test.** `test_overshoot_of_a_lossy_frame_stays_bright` in tests/data/test_dicom.py.

**Cost.** None.
