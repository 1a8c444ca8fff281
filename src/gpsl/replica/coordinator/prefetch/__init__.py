"""The row store's index, and the requests that keep it ahead of training. See docs/design/prefetch.md."""
