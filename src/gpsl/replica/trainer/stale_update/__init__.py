"""The client-side update of windows with stale weights."""
