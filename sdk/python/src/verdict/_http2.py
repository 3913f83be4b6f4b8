"""One HTTP/2 connection, on asyncio and the h2 library."""
import asyncio
import concurrent.futures
import math
import socket
import ssl
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from time import monotonic
from typing import Any, cast

import h2.config
import h2.connection
import h2.events
import h2.exceptions
import h2.settings

from ._credentials import Trust
from ._revocation import numbers_of
from ._threads import start_thread

_RECEIVE_WINDOW = 1 << 24
_STREAM_WINDOW = 1 << 21  # so that a large answer needs no further round trip
_SHARE_FOR_WAITS = 7 / 8  # of the streams that the server allows; the rest are kept for calls that end soon
_CANCEL = 8  # the error code of a stream that is no longer needed


@dataclass
class Response:
    status: int = 0
    content_type: bytes = b""
    cluster: str = ""  # the one that it names
    identity: str = ""  # whom the node takes the client for, in some answers
    node: bytes = b""  # its id, in the answer to a probe
    value_length: bytes = b""
    body: bytearray = field(default_factory=bytearray)

    def is_whole(self) -> bool:
        """h2 checks Content-Length, but a proxy may drop that, and then end a reply that was cut short as if it were whole."""
        if not self.cluster:
            return True  # it will not count anyway
        if self.content_type == b"application/octet-stream":
            return self.value_length == b"%d" % len(self.body)
        return not self.content_type.endswith(b"json") or self.body.endswith(b"\n")


@dataclass
class _Stream:
    headers: list[tuple[str, str]]
    unsent: memoryview
    done: "asyncio.Future[Response]"
    heard: Callable[[], None]
    waits: bool
    timer: asyncio.TimerHandle | None = None
    heard_at: float = 0
    response: Response = field(default_factory=Response)
    id: int = 0  # until its headers are sent


class Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.closed = False
        self.heard_at = -math.inf  # when part of any reply last arrived
        self._loop = asyncio.get_running_loop()
        self._h2 = h2.connection.H2Connection(
            h2.config.H2Configuration(validate_outbound_headers=False, normalize_outbound_headers=False)
        )
        encoder: Any = self._h2.encoder
        encoder.encode = _encode_headers
        self._open: dict[int, _Stream] = {}
        self._waiting: set[int] = set()  # the open streams that are waits
        self._sending: list[_Stream] = []  # those with headers or a body still to send, oldest first
        self._flush_due = False

    def request(self, headers: list[tuple[str, str]], body: bytes, timeout: float, heard: Callable[[], None], waits: bool) -> "asyncio.Future[Response]":
        """Send a request. The future fails with an OSError, and cancelling it resets the stream.

        The timeout is for silence, so a long reply may take its time. `heard` is called as each part of that arrives.
        `waits` says that the server may hold the request for long.
        """
        stream = _Stream(headers, memoryview(body), self._loop.create_future(), heard, waits, heard_at=self._loop.time())
        self._watch(stream, timeout)
        stream.done.add_done_callback(lambda _: self._forget(stream))
        self._sending.append(stream)
        self._flush_soon()
        return stream.done

    def is_receiving(self) -> bool:
        """Say whether some reply has arrived in part."""
        return any(stream.response.body and not stream.done.done() for stream in self._open.values())

    def _watch(self, stream: _Stream, timeout: float) -> None:
        if (left := stream.heard_at + timeout - self._loop.time()) > 0:
            stream.timer = self._loop.call_later(left, self._watch, stream, timeout)
        else:
            _fail(stream, TimeoutError("no reply in time"))

    def close(self, why: str) -> None:
        self.closed = True
        self._transport.abort()
        for stream in [*self._open.values(), *self._sending]:
            _fail(stream, ConnectionError(why))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._h2.initiate_connection()
        self._h2.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: _STREAM_WINDOW})
        self._h2.increment_flow_control_window(_RECEIVE_WINDOW)

    def connection_lost(self, error: Exception | None) -> None:
        self.close(str(error or "the connection was closed"))

    def data_received(self, data: bytes) -> None:
        try:
            for event in self._h2.receive_data(data):
                self._handle(event)
        except h2.exceptions.H2Error as error:
            self.close(f"the reply is not HTTP/2: {error!r}")
        self._flush_soon()

    def _handle(self, event: Any) -> None:
        if isinstance(event, h2.events.ConnectionTerminated):
            return self.close("the server ended the connection")
        if isinstance(event, h2.events.DataReceived):
            self._h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
        stream = self._open.get(getattr(event, "stream_id", 0))
        if stream is None or stream.done.done():
            return
        if isinstance(event, (h2.events.ResponseReceived, h2.events.DataReceived)):
            self.heard_at = monotonic()
        if isinstance(event, h2.events.ResponseReceived):
            headers = dict(event.headers)
            stream.response.status = int(headers[b":status"])
            stream.response.content_type = headers.get(b"content-type", b"")
            stream.response.cluster = headers.get(b"verdict-cluster", b"").decode("latin-1")
            stream.response.identity = headers.get(b"verdict-identity", b"").decode("latin-1")
            stream.response.node = headers.get(b"verdict-node", b"")
            stream.response.value_length = headers.get(b"verdict-length", b"")
        elif isinstance(event, h2.events.DataReceived):
            stream.response.body += event.data
            stream.heard_at = self._loop.time()
            stream.heard()
        elif isinstance(event, h2.events.StreamEnded) and not stream.response.is_whole():
            _fail(stream, ConnectionError("the reply was cut short"))
        elif isinstance(event, h2.events.StreamEnded):
            stream.done.set_result(stream.response)
        elif isinstance(event, h2.events.StreamReset):
            _fail(stream, ConnectionError("the server reset the stream"))

    def _forget(self, stream: _Stream) -> None:
        if stream.timer:
            stream.timer.cancel()
        self._open.pop(stream.id, None)
        self._waiting.discard(stream.id)
        state = self._h2.streams.get(stream.id)
        if state is not None and not state.closed and not self.closed:
            self._h2.reset_stream(stream.id, _CANCEL)
        self._flush_soon()

    def _flush_soon(self) -> None:
        """Write once for all the requests of this turn of the event loop."""
        if not self._flush_due:
            self._flush_due = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._flush_due = False
        if self.closed:
            return self.close("the connection was closed")
        try:
            self._sending = [stream for stream in self._sending if not stream.done.done() and not self._send(stream)]
        except h2.exceptions.H2Error as error:  # such as when the stream numbers have run out
            return self.close(repr(error))
        if data := self._h2.data_to_send():
            self._transport.write(data)

    def _send(self, stream: _Stream) -> bool:
        """Send as much of a request as the server's limits allow, and report whether that was all."""
        if not stream.id:
            allowed = self._h2.remote_settings.max_concurrent_streams
            if len(self._open) >= allowed or (stream.waits and len(self._waiting) >= allowed * _SHARE_FOR_WAITS):
                return False
            stream.id = self._h2.get_next_available_stream_id()
            self._open[stream.id] = stream
            if stream.waits:
                self._waiting.add(stream.id)
            self._h2.send_headers(stream.id, stream.headers, end_stream=not stream.unsent)
        while stream.unsent:
            room = min(self._h2.local_flow_control_window(stream.id), self._h2.max_outbound_frame_size)
            if room <= 0:
                return False
            part, stream.unsent = stream.unsent[:room], stream.unsent[room:]
            self._h2.send_data(stream.id, bytes(part), end_stream=not stream.unsent)
        return True


def _encode_headers(headers: Iterable[tuple[bytes | str, bytes | str]]) -> bytes:
    """Encode headers as plain text. In pure Python, the table and Huffman's code cost more than the bytes that they save."""
    parts = [b"\x20"]  # a table of size 0, which suits any limit that the server has set
    for name, value in headers:
        parts += b"\0", _prefixed(name), _prefixed(value)
    return b"".join(parts)


def _prefixed(text: bytes | str) -> bytes:
    data = text.encode() if isinstance(text, str) else text
    length, rest = bytearray([min(len(data), 127)]), len(data) - 127  # RFC 7541, 5.1
    while rest >= 0:
        length.append(rest & 127 | (128 if rest > 127 else 0))
        rest = rest >> 7 or -1
    return bytes(length) + data


async def connect(name: str, ip: str, port: int, tls: Trust | None) -> Connection:
    dial = asyncio.get_running_loop().create_connection(Connection, ip, port, ssl=tls.context if tls else None, server_hostname=name if tls else None)
    transport, connection = await dial
    if tls and tls.revoked and tls.revoked & numbers_of(_verified_path(transport), tls.authorities):
        connection.close("its certificate is revoked")
        raise ConnectionError("its certificate is revoked")
    return connection


def _verified_path(transport: asyncio.BaseTransport) -> list[bytes]:
    """Return the node's certificate and its issuers. The ssl module has no public way to them before Python 3.13."""
    return [ssl.PEM_cert_to_DER_cert(each.public_bytes()) for each in transport.get_extra_info("ssl_object")._sslobj.get_verified_chain()]


async def resolve(host: str) -> set[str]:
    """Look a name up on a thread of its own. asyncio would use an executor, which takes no work once the main thread has ended."""
    found: concurrent.futures.Future[set[str]] = concurrent.futures.Future()

    def look_up() -> None:
        if found.set_running_or_notify_cancel():
            try:
                found.set_result({str(info[4][0]) for info in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)})
            except Exception as error:
                found.set_exception(error)

    start_thread("verdict resolver", look_up)
    return await asyncio.wrap_future(found)


def _fail(stream: _Stream, error: OSError) -> None:
    if not stream.done.done():
        stream.done.set_exception(error)
