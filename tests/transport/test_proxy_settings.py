"""`HTTPS_PROXY` and `NO_PROXY`. No test opens a connection."""

import pytest

from gpsl.errors import ConfigurationError
from gpsl.transport.dialing import Connector
from gpsl.transport.proxy import is_proxy_bypassed, load_proxy


@pytest.mark.parametrize(
    ("value", "matching_host", "other_host"),
    [
        ("clinic.test", "a.clinic.test", "myclinic.test"),
        (".Clinic.test.", "CLINIC.test.", "test"),
        ("localhost, *.clinic.test:7400", "a.clinic.test", "a.test"),
        ("a.test:7400 b.test:7401,", "a.test", "b.test"),
        ("[2001:db8::1]:7400,[2001:db8::2]:1", "2001:db8::1", "2001:db8::2"),
        ("[::1]", "::1", "::2"),
        ("2001:DB8:0::1", "2001:db8::1", "1"),
        ("192.0.2.0/24,2001:db8::/32", "192.0.2.9", "198.51.100.9"),
    ],
)
def test_no_proxy_matches_only_its_hosts(monkeypatch, value, matching_host, other_host):
    monkeypatch.setenv("no_proxy", value)
    assert is_proxy_bypassed(matching_host, 7400) and not is_proxy_bypassed(other_host, 7400)
    monkeypatch.setenv("no_proxy", f"{value},*")
    assert is_proxy_bypassed(other_host, 7400)


@pytest.mark.parametrize(
    ("password", "expected"),
    [("p%E4ss", b"p\xe4ss"), ("p\udce4ss", b"p\xe4ss"), ("a%2F%23b", b"a/#b"), ("a@b:c", b"a@b:c")],
)
def test_password_keeps_its_bytes(monkeypatch, password, expected):
    monkeypatch.setenv("https_proxy", f"http://user:{password}@proxy.test:3128/")
    assert load_proxy() == (("proxy.test", 3128), b"user:" + expected)


def test_unsupported_proxy_is_an_error_only_if_it_would_be_used(monkeypatch):
    monkeypatch.setenv("https_proxy", "socks5://proxy.test:1080")
    monkeypatch.setenv("no_proxy", "a.test")
    assert Connector(uses_proxy=True).select_proxy(("a.test", 7400)) is None
    with pytest.raises(ConfigurationError, match="must have the form"):
        Connector(uses_proxy=True).select_proxy(("b.test", 7400))


@pytest.mark.parametrize("password", ["2031#secret", "2031?secret", "a@secret/b"])
def test_unescaped_password_never_becomes_the_address(monkeypatch, password):
    monkeypatch.setenv("https_proxy", f"http://user:{password}@proxy.test:3128")
    with pytest.raises(ConfigurationError, match="percent-encoded") as error:
        load_proxy()
    assert "secret" not in str(error.value)
