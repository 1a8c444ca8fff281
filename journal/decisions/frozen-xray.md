# A frozen X-ray model
