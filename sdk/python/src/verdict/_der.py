"""The little of DER that the client needs. The ssl module parses only a peer's certificate."""

SEQUENCE, INTEGER, BIT_STRING = 0x30, 0x02, 0x03


def elements(der: bytes, tag: int = SEQUENCE) -> list[bytes]:
    """Return the contents of those of some elements that have the tag."""
    found = []
    while der:
        start = 2 + max(der[1] - 0x80, 0)
        end = start + (int.from_bytes(der[2:start], "big") if start > 2 else der[1])
        if der[0] == tag:
            found.append(der[start:end])
        der = der[end:]
    return found


def fields_of(certificate: bytes) -> list[bytes]:
    """Return the algorithm, the issuer, the validity, the subject and the key."""
    return elements(elements(elements(certificate)[0])[0])


def encode(tag: int, content: bytes) -> bytes:
    if len(content) < 0x80:
        return bytes([tag, len(content)]) + content
    length = len(content).to_bytes(4, "big").lstrip(b"\0")
    return bytes([tag, 0x80 + len(length)]) + length + content
