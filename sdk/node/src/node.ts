// One node of the cluster: its HTTP/2 connection, and what the client knows of its health.
import http2 from 'node:http2';

// Times are in milliseconds.
const ATTEMPT_TIMEOUT = 3000; // a running node answers within 2 s
const CONNECT_TIMEOUT = 10_000;
export const PROBE_INTERVAL = 250;
const DISTANCE_PROBES = 4; // the first includes a handshake, so it says little about distance
const NEARBY = 5; // differences in distance well below this do not matter

export interface Request {
  method: 'GET' | 'PUT' | 'POST';
  path: string;
  headers?: Record<string, string>;
  body?: Buffer;
  /** How long the node may hold it. */
  wait?: number;
  /** Counts the attempts that were sent and not rejected, and so may take effect. */
  inDoubt: number;
}

export interface Response {
  status: number;
  contentType: string | undefined;
  body: Buffer;
}

export interface Credentials {
  tls?: http2.SecureClientSessionOptions;
  token?: string;
}

export class Node {
  /** It answered the last probe, and no connection has broken since. */
  up = false;
  suspect = false;
  trouble = 'no node has answered';
  #inFlight = 0;
  #distance = Infinity;
  #probes = 0;
  #nextProbe = 0;
  #session?: http2.ClientHttp2Session;

  constructor(private readonly address: string, private readonly credentials: Credentials) {}

  cost(): number {
    return (this.#inFlight + 1 + Math.random()) * (this.#distance + NEARBY);
  }

  probeIfDue(): void {
    const began = performance.now();
    if (this.#session?.closed || this.#session?.destroyed) this.up = false;
    if ((this.up && !this.suspect && this.#probes >= DISTANCE_PROBES) || began < this.#nextProbe) return;
    this.#nextProbe = Infinity;
    if (!this.#session || this.#session.closed || this.#session.destroyed) this.#connect();
    this.send({method: 'GET', path: '/readyz', inDoubt: 0}, Infinity, response => {
      this.#nextProbe = performance.now() + PROBE_INTERVAL;
      if (!response) return this.close();
      this.up = true;
      this.suspect = response.status !== 200;
      this.#distance = Math.min(this.#distance, performance.now() - began);
      this.#probes++;
    });
  }

  #connect(): void {
    const {tls} = this.credentials;
    this.#session = http2.connect(`${tls ? 'https' : 'http'}://${this.address}`, {...tls, maxSessionMemory: 1024})
      .on('error', () => {}) // each stream reports it
      .on('connect', (session: http2.ClientHttp2Session) => session.destroyed || session.setLocalWindowSize(1 << 24));
    this.#session.unref(); // it is the timers of calls that keep the process alive
  }

  /** Sends a request, and later calls `ended`, without a response if none came. Returns a function that cancels it. */
  send(request: Request, timeLeft: number, ended: (response?: Response) => void): () => void {
    const timeout = this.#session?.connecting ? CONNECT_TIMEOUT : ATTEMPT_TIMEOUT + (request.wait ?? 0);
    const headers: http2.OutgoingHttpHeaders = {':method': request.method, ':path': request.path, ...request.headers};
    if (request.body) headers['content-length'] = request.body.length;
    if (this.credentials.token) headers.authorization = `Bearer ${this.credentials.token}`;
    if (timeLeft < timeout) headers['verdict-timeout'] = `${Math.ceil(timeLeft)}ms`;

    const load = request.wait ? 0 : 1;
    let stream: http2.ClientHttp2Stream | undefined;
    let open = true;
    const cancel = (): void => {
      if (!open) return;
      open = false;
      this.#inFlight -= load;
      clearTimeout(timer);
      if (!stream?.readableEnded) stream?.close(http2.constants.NGHTTP2_CANCEL);
    };
    const end = (result: Response | Error): void => {
      if (!open) return;
      cancel();
      if (!(result instanceof Error)) return ended(result);
      this.up = false;
      this.trouble = `${this.address}: ${result.message}`;
      ended();
    };
    const timer = setTimeout(() => end(new Error('no reply in time')), timeout).unref();
    this.#inFlight += load;
    try {
      stream = this.#session!.request(headers, {endStream: !request.body});
      collect(stream, end);
      if (request.body) stream.end(request.body);
    } catch (error) {
      queueMicrotask(() => end(error as Error));
    }
    return cancel;
  }

  close(): void {
    this.#session?.destroy();
  }
}

function collect(stream: http2.ClientHttp2Stream, end: (result: Response | Error) => void): void {
  const chunks: Buffer[] = [];
  let head: (http2.IncomingHttpHeaders & http2.IncomingHttpStatusHeader) | undefined;
  stream.on('response', headers => (head = headers)).on('data', chunk => chunks.push(chunk)).on('error', end);
  stream.on('end', () => {
    // Node also ends a stream whose connection broke, and part of a value must never pass for the decision.
    const body = Buffer.concat(chunks);
    if (head && !stream.rstCode && !stream.destroyed && body.length === Number(head['content-length'] ?? body.length)) {
      end({status: head[':status']!, contentType: head['content-type'], body});
    }
  });
  stream.on('close', () => end(CUT_SHORT));
}

const CUT_SHORT = new Error('the connection or the stream was closed');
