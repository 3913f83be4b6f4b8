"""Which certificates are revoked. internal/cluster/access/revocation.go has the same rules, for Go."""
import contextlib
import hashlib
import re

from ._der import BIT_STRING, INTEGER, SEQUENCE, elements, encode, fields_of

# After the key comes a list in brackets, or lines with dashes up to the next key, or the fields of an identity of that name.
_KEY = re.compile(r"""^(?:---)? *["']?revoked["']?(?: *:| )|[{,]\s*(?:revoked *:\s|["']revoked["'] *:)""", re.I | re.M)
_LIST = re.compile(r"\s*\[([^\]]*)\] *[\n,}]| *(?:~|null|Null|NULL)? *((?:\n\s*-.*)*)\n\s*(?:[^\s:-][^\s:]* *:\s|\.\.\.)| *\{\s*(?:\}|\w+: )|\s*(?:~|null|Null|NULL)?\s*[,}]")
_CURVE_ORDERS = (  # of P-224, P-256, P-384 and P-521
    0xffffffffffffffffffffffffffff16a2e0b8f03e13dd29455c5c2a3d,
    0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551,
    0xffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973,
    0x1fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffa51868783bf2f966b7fcc0148f709a5d03bb5c9b8899c47aebb6fb71e91386409,
)
# The extensions that hold the ids of a certificate's key and of its issuer's.
_OWN_KEY_ID = re.compile(rb"\x06\x03\x55\x1d\x0e\x04.\x04(.)", re.S)
_ISSUERS_KEY_ID = re.compile(rb"\x06\x03\x55\x1d\x23\x04.{1,3}?\x30.{1,3}?\x80(.)", re.S)


def revoked_in(access_file: str) -> frozenset[int]:
    serials = []
    for rest in _KEY.split(re.sub(r"#.*|[^\S\n]|\ufeff", " ", access_file))[1:]:
        if not (listed := _LIST.match(rest + "\nend: ")):
            raise ValueError("revoked is no list; write revoked: [SERIAL, SERIAL]")
        serials += re.findall(r"[\w:]+", listed[1] or listed[2] or "", re.A)
    return frozenset(int(serial.replace(":", ""), 16) for serial in serials)


def numbers_of(path: list[bytes], authorities: tuple[bytes, ...]) -> set[int]:
    """Return the serial numbers and fingerprints of a path, which ends at the first trusted authority, and of the authorities above it."""
    chain, numbers = list(path), set()
    for certificate in chain:
        serial = elements(elements(elements(certificate)[0])[0], INTEGER)[0]
        numbers |= {int.from_bytes(each, "big") for each in (serial, *_fingerprints(certificate))}
        chain += [each for each in authorities if each not in chain and _has_issued(each, certificate)]
    return numbers


def _has_issued(authority: bytes, certificate: bytes) -> bool:
    """The ssl module cannot check one signature, so the ids of their keys tell apart two authorities of one name."""
    found = _OWN_KEY_ID.search(authority), _ISSUERS_KEY_ID.search(certificate)
    ids = {each.string[each.end() : each.end() + each[1][0]] for each in found if each}
    return fields_of(authority)[3] == fields_of(certificate)[1] and len(ids) < 2


def _fingerprints(certificate: bytes) -> list[bytes]:
    """Return each that it may have been issued with.

    Its holder can change its signature without any key: by encoding it anew, and in ECDSA by turning (r, s) into (r, n - s).
    """
    content = elements(certificate)[0]
    signatures = [elements(content, BIT_STRING)[0][1:]]
    with contextlib.suppress(IndexError, ValueError):  # it is not ECDSA
        r, s = (int.from_bytes(each, "big") for each in elements(elements(signatures[0])[0], INTEGER))
        signatures += [encode(SEQUENCE, _integer(r) + _integer(each)) for each in (s, *(n - s for n in _CURVE_ORDERS if n > s))]
    start = encode(SEQUENCE, elements(content)[0]) + encode(SEQUENCE, fields_of(certificate)[0])
    forms = [certificate, *(encode(SEQUENCE, start + encode(BIT_STRING, b"\0" + each)) for each in signatures)]
    return [hashlib.sha256(form).digest() for form in forms]


def _integer(number: int) -> bytes:
    return encode(INTEGER, number.to_bytes(number.bit_length() // 8 + 1, "big"))
