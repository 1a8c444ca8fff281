# An unused proxy setting ended every command

Case `no_proxy_ignored_for_other_scheme`, found by an independent test of the clients' networks.

**Symptom.** `HTTPS_PROXY=socks5://...` was an error although `NO_PROXY` listed every replica.

**Cause.** It was parsed before any address was compared.

**Fix.** It is parsed only for an address that needs it.

**Test.** tests/transport/test_proxy_settings.py.

**Cost.** None.
