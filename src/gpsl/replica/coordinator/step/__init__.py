"""The windows in flight, from the forward request to the commit."""
