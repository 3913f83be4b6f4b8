"""What the reproductions about the front door share."""
import http.client, os, socket, ssl, subprocess, sys, time
from cluster import BIN, Cluster, say
import contextlib, re, resource

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
CONTROL = bool(os.environ.get("CONTROL"))
def setup_failed(*why): say("set-up failed:", *why); sys.exit(2)

class Door(Cluster):
    """A Cluster with further flags for `init`, and a state directory for each node."""
    def __init__(self, port, tls=True, names="abcde", init=()):
        self.init, self.names, self.flags = list(init), names, {}
        super().__init__(port, tls, names)
        self.id = re.search(r"^cluster: *\"?(\w+)", open(self.dir + "/cluster.yaml").read(), re.M).group(1)
    def cli(self, *a): return super().cli(*(("init", *self.init, *a[1:]) if a[0] == "init" else a))
    def start(self, names):
        for n in names:
            self.procs[n] = subprocess.Popen([BIN, "serve", "--cluster", "cluster.yaml", "--node", n, "--data", self.data(n), "--rollback-counter-dir", self.mark(n)]
                + ["--tls", "certs"] * self.tls + self.flags.get(n, []), env={**os.environ, "XDG_STATE_HOME": "%s/state-%s" % (self.dir, n)},
                cwd=self.dir, stdout=subprocess.DEVNULL, stderr=open("%s/%s.log" % (self.dir, n), "a"))
    def up(self): self.start(self.names); self.ready(self.names)
    def connection(self, n, timeout=30):
        return http.client.HTTPSConnection(self.addr(n), timeout=timeout, context=self.ctx) if self.tls else http.client.HTTPConnection(self.addr(n), timeout=timeout)

class H2:
    """One HTTP/2 connection, driven by the caller. `streams` has each stream's status, headers, body, and how it ended."""
    def __init__(self, c, n, checked=True):
        import h2.config, h2.connection
        self.sock, self.authority, self.streams, self.closed = socket.create_connection(("127.0.0.1", c.port[n])), c.addr(n), {}, False
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if c.tls:
            ctx = ssl.create_default_context(cafile=c.dir + "/certs/ca.pem"); ctx.set_alpn_protocols(["h2"])
            self.sock = ctx.wrap_socket(self.sock, server_hostname="127.0.0.1")
        self.h = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="latin1", validate_outbound_headers=checked, normalize_outbound_headers=checked))
        self.h.initiate_connection(); self.h.increment_flow_control_window(1 << 30); self.flush(); self.pump(0.1)
    def flush(self): self.sock.settimeout(20); self.sock.sendall(self.h.data_to_send())
    def open(self, method, path, headers={}, end=True):
        i = self.h.get_next_available_stream_id()
        self.h.send_headers(i, [(":method", method), (":scheme", "https"), (":authority", self.authority), (":path", path)] + [(k.lower(), v) for k, v in headers.items()], end_stream=end)
        self.streams[i] = {"status": 0, "headers": {}, "body": b"", "ended": None}; self.flush()
        return i
    def data(self, i, body, end=False):
        for at in range(0, max(len(body), 1), 16384): self.h.send_data(i, body[at:at + 16384], end_stream=end and at + 16384 >= len(body))
        self.flush()
    def pump(self, seconds, until=lambda: False):
        import h2.events as e
        end = time.time() + seconds
        while time.time() < end and not until() and not self.closed:
            self.sock.settimeout(max(end - time.time(), 0.001))
            try: got = self.sock.recv(1 << 16)
            except (TimeoutError, socket.timeout): return
            except OSError: got = b""
            self.closed = not got
            for event in self.h.receive_data(got):
                s = self.streams.get(getattr(event, "stream_id", 0))
                if isinstance(event, (e.ResponseReceived, e.TrailersReceived)): s["headers"].update(event.headers); s["status"] = int(s["headers"][":status"])
                elif isinstance(event, e.DataReceived): s["body"] += event.data; self.h.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                elif isinstance(event, e.StreamEnded): s["ended"] = "whole"
                elif isinstance(event, e.StreamReset): s["ended"] = s["ended"] or "reset %d" % event.error_code
            try: self.flush()
            except OSError: self.closed = True

RELAY = """
import asyncio, sys
delay = float(sys.argv[1])
async def pipe(reader, writer):
    later = asyncio.get_running_loop().call_later
    try:
        while data := await reader.read(1 << 16): later(delay, writer.write, data)
    except OSError: pass
    later(delay, writer.close)
async def serve(reader, writer):
    try: far = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + 1000)
    except OSError: return writer.close()
    await asyncio.gather(pipe(reader, far[1]), pipe(far[0], writer))
async def main():
    servers = [await asyncio.start_server(serve, "127.0.0.1", int(port)) for port in sys.argv[2:]]
    await asyncio.Event().wait()
asyncio.run(main())
"""
@contextlib.contextmanager
def distant(c, delay):
    """Delays all that passes between the nodes by so many seconds. Use it before they start."""
    for n in c.names: c.flags[n] = ["--peer-listen", "127.0.0.1:%d" % (c.port[n] + 1001)]
    p = subprocess.Popen([sys.executable, "-c", RELAY, str(delay), *[str(c.port[n] + 1) for n in c.names]], stderr=subprocess.DEVNULL)
    try: yield
    finally: p.kill(); p.wait()
