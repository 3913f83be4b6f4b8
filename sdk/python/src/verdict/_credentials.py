"""Reads a client's authority, credential and revocations, and follows those files as they are renewed."""
import base64
import contextlib
import logging
import os
import re
import ssl
import tempfile
from collections.abc import Iterator
from dataclasses import astuple, dataclass, field, replace
from pathlib import Path
from time import monotonic
from typing import Any

from ._der import fields_of
from ._revocation import revoked_in
from ._types import Invalid

_RELOAD_INTERVAL = 1.0  # seconds
_KEPT = "Verdict's client keeps its earlier credential until it is restarted: %s is not known to be of the same cluster, identity and kind"
_UNREAD = "Verdict's client keeps the revocations that it has, and cannot read any more from access.yaml: %s"
_TOKEN = re.compile("verdict_([0-9a-f]{32})_(.+)_[A-Z2-7]{26}")
_CLIENT_URI = re.compile("verdict://([0-9a-f]{32})/client/(.+)")


@dataclass(frozen=True)
class Trust:
    context: ssl.SSLContext
    revoked: frozenset[int]  # serial numbers and fingerprints
    authorities: tuple[bytes, ...]  # in DER


def _trust(authorities: str, pair: str, revoked: frozenset[int]) -> Trust:
    return Trust(_context(authorities, pair), revoked, tuple(der for _, der in _blocks(authorities, "CERTIFICATE")))


@dataclass(frozen=True)
class _Credential:
    cluster: str = ""  # both are empty unless it names them
    identity: str = ""
    token: str = field(default="", repr=False)
    pair: str = field(default="", repr=False)  # certificates and a key, in PEM


class Credentials:
    """The last good contents of the files. The identity never changes: a retry under another would lose to its own first try."""

    def __init__(self, ca: str | Path | None, credential: str | Path | None) -> None:
        # Links stay unresolved, since Kubernetes renews a Secret by swapping one.
        self._ca_file, self._credential_file = (Path(path).absolute() if path else None for path in (ca, credential))
        try:
            self._begin(_read_authorities(self._ca_file), _read_credential(self._credential_file), _read_revoked(self._ca_file))
        except (OSError, ValueError) as error:
            raise Invalid(f"cannot load the authority {ca}, the access.yaml beside it or the credential {credential}: {error}") from error

    def _begin(self, authorities: str, credential: _Credential, revoked: frozenset[int]) -> None:
        self._authorities, self._credential = authorities, credential
        self.trust = _trust(authorities, credential.pair, revoked)
        # If the credential names neither, a setting gives the cluster, and a node tells the identity.
        self.cluster, self.identity = self._credential.cluster, self._credential.identity
        self.tokens = [self._credential.token]  # the newest, and then the one before it, for nodes that have yet to hear of the newest
        self.maybe_admitted = 0  # proposals and batches sent, less those that got 401; at zero there is no unknown identity to keep
        self._passed_over: _Credential | None = None
        self._has_warned = False  # since the revocations were last read
        self._read_at = monotonic()

    def export(self) -> list[Any]:
        """The files may be gone by now, or be another identity's, so their contents go too."""
        files = [path and str(path) for path in (self._ca_file, self._credential_file)]
        return [files, self._authorities, astuple(self._credential), list(self.trust.revoked), self.cluster, self.identity, self.tokens]

    @classmethod
    def imported(cls, exported: list[Any]) -> "Credentials":
        self = cls.__new__(cls)
        files, authorities, credential, revoked, *learned = exported
        self._ca_file, self._credential_file = (Path(path) if path else None for path in files)
        self._begin(authorities, _Credential(*credential), frozenset(revoked))
        self.cluster, self.identity, self.tokens = learned
        self.maybe_admitted = 1  # by the other process
        return self

    def lacks_identity(self) -> bool:
        return bool(self._credential_file) and not self.identity

    def reload_if_due(self) -> None:
        if monotonic() >= self._read_at + _RELOAD_INTERVAL:
            self.reload()

    def reload(self) -> None:
        """Take up each file by itself, so that one that is missing or half written holds up no other."""
        self._read_at = monotonic()
        try:
            if more := _read_revoked(self._ca_file) - self.trust.revoked:
                self.trust = replace(self.trust, revoked=self.trust.revoked | more)
            self._has_warned = False
        except (OSError, ValueError) as error:
            if not self._has_warned:
                logging.getLogger("verdict").warning(_UNREAD, error)
            self._has_warned = True
        with contextlib.suppress(OSError, ValueError):
            self._use(_read_authorities(self._ca_file), self._credential)
        with contextlib.suppress(OSError, ValueError):
            new = _read_credential(self._credential_file)
            is_ours = new.cluster in ("", self.cluster) and (new.identity in ("", self.identity) if self.identity else not self.maybe_admitted)
            if is_ours and bool(new.token) == bool(self._credential.token):
                self._use(self._authorities, new)
            elif new not in (self._credential, self._passed_over):
                self._passed_over = new
                logging.getLogger("verdict").warning(_KEPT, self._credential_file)

    def _use(self, authorities: str, credential: _Credential) -> None:
        if (authorities, credential.pair) != (self._authorities, self._credential.pair):
            self.trust = _trust(authorities, credential.pair, self.trust.revoked)
        if credential.token != self.tokens[0]:
            self.tokens = [credential.token, self.tokens[0]] if self.identity else [credential.token]  # the two may be of different identities
        self._authorities, self._credential = authorities, credential


def _read(path: Path) -> str:
    text = path.read_text("utf-8-sig", errors="replace")  # what counts is ASCII, and a comment may be in any encoding
    if "\0" in text:
        raise ValueError(f"{path} is binary or UTF-16; save it as text in UTF-8, and a certificate or key as PEM")
    return text


def _blocks(text: str, label: str) -> list[tuple[str, bytes]]:
    """Return the label and contents of each block of PEM whose label matches."""
    return [(found, base64.b64decode(body)) for found, body in re.findall(f"-----BEGIN ({label})-----([^-]+)-----END", text)]


def _pem(blocks: list[tuple[str, bytes]]) -> str:
    return "".join(f"-----BEGIN {label}-----\n{base64.encodebytes(body).decode()}-----END {label}-----\n" for label, body in blocks)


def _read_authorities(path: Path | None) -> str:
    if not path:
        return ""
    if not (certificates := _blocks(_read(path), "CERTIFICATE")):
        raise ValueError(f"{path} holds no certificate in PEM")
    return _pem(certificates)


def _read_revoked(ca: Path | None) -> frozenset[int]:
    """Return the list `revoked` of the access file beside the authority's. A client need not have that, nor the right to read a node's."""
    try:
        return revoked_in(_read(ca.with_name("access.yaml")) if ca else "")
    except (FileNotFoundError, PermissionError):
        return frozenset()


def _read_credential(path: Path | None) -> _Credential:
    if not path:
        return _Credential()
    text = _read(path).strip()
    if re.fullmatch("[!-~]+", text):
        named = _TOKEN.fullmatch(text)
        return _Credential(named[1], named[2], token=text) if named else _Credential(token=text)
    if not (chain := _blocks(text, "CERTIFICATE")):
        raise ValueError(f"{path} holds neither a token, which is one word of ASCII, nor a certificate in PEM")
    for beside in path.with_suffix(".key"), path.with_name(path.stem + "-key.pem"):
        if "PRIVATE KEY-----" not in text and beside.exists():
            text = _read(beside)
    if re.search("BEGIN ENCRYPTED|Proc-Type: *4,ENCRYPTED", text):
        raise ValueError("the key is encrypted; decrypt it with `openssl pkey`")
    if not (keys := _blocks(text, "(?:RSA |EC )?PRIVATE KEY")):
        raise ValueError(f"there is no private key in {path}, nor in {path.with_suffix('.key')}")
    ordered = _leaf_first([certificate for _, certificate in chain])
    return _Credential(*_names_in(ordered[0]), pair=_pem([("CERTIFICATE", certificate) for certificate in ordered] + keys[:1]))


def _leaf_first(certificates: list[bytes]) -> list[bytes]:
    """Put each certificate before its issuer, as TLS sends them."""
    try:
        fields = {certificate: fields_of(certificate) for certificate in certificates}
        issuers = {each[3]: each[1] for each in fields.values()}
    except IndexError:
        raise ValueError("a certificate is damaged") from None

    def depth(certificate: bytes) -> int:
        names = [fields[certificate][3]]
        while names[-1] in issuers and issuers[names[-1]] not in names:
            names.append(issuers[names[-1]])
        return len(names)

    return sorted(fields, key=depth, reverse=True)


def _names_in(certificate: bytes) -> tuple[str, str]:
    """Return a certificate's cluster and identity. The ssl module parses only a peer's. In DER a URI is the tag 0x86, a length and the text."""
    for uri in re.finditer(rb"\x86\x81?(.)(?=verdict://)", certificate, re.S):
        if named := _CLIENT_URI.fullmatch(certificate[uri.end() : uri.end() + uri[1][0]].decode("latin-1")):
            return named[1], named[2]
    return "", ""


def _context(authorities: str, pair: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cadata=authorities or None)
    # As in the other clients, an intermediate may be the authority. Python 3.13 would also refuse one without a key usage.
    context.verify_flags = ssl.VERIFY_X509_TRUSTED_FIRST | ssl.VERIFY_X509_PARTIAL_CHAIN
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols(["h2"])
    if pair:
        try:
            with _private_file(pair) as path:
                context.load_cert_chain(path)
        except ssl.SSLError as error:
            raise ValueError(f"the key is not usable, or does not match the first certificate: {error}") from error
    return context


@contextlib.contextmanager
def _private_file(text: str) -> Iterator[Path]:
    """The ssl module takes a key only from a file, and the user's own may have changed since it was checked. On Linux this one is in memory."""
    with contextlib.ExitStack() as cleanup:
        if hasattr(os, "memfd_create") and os.path.isdir("/proc/self/fd"):
            descriptor = os.memfd_create("verdict")
            cleanup.callback(os.close, descriptor)
            path = Path(f"/proc/self/fd/{descriptor}")
        else:
            path = Path(cleanup.enter_context(tempfile.TemporaryDirectory()), "credential")
        path.write_text(text)
        yield path
