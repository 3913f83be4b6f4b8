// One node of the cluster: its HTTP/2 connection, and what the client knows of its health.
import http2 from 'node:http2';

import type {Binding} from './binding.js';

// Times are in milliseconds.
const ATTEMPT_TIMEOUT = 3000; // a running node answers within 2 s
const SLOWEST_UPLOAD = 128; // bytes a millisecond, for which an attempt is given more time
const CONNECT_TIMEOUT = 10_000;
const MAX_HEDGE_DELAY = 500; // leaves time to get past two frozen nodes within the promised 2 s
const FIRST_REDIAL = 2000; // how long a connection is kept to a node that cannot serve
const LONGEST_REDIAL = 4000; // within the 5 s that a majority is given to settle
export const PROBE_INTERVAL = 250;
const PROBE_HEDGE_DELAY = 500; // doubles with each hedge
const DISTANCE_PROBES = 4; // the first includes a handshake, so it says little about distance
const NEARBY = 5; // differences in distance well below this do not matter

export const UNNAMED = 'its reply names no cluster; it must be a node or proxy newer than 0.1.0, and any other proxy must pass on Verdict-Cluster';

export interface Request {
  method: 'GET' | 'PUT' | 'POST';
  path: string;
  headers?: Record<string, string>;
  body?: Buffer;
  /** How long the node may hold it. */
  wait?: number;
  /** Counts the attempts that were sent and not rejected, and so may take effect. */
  inDoubt: number;
  /** When part of a reply last arrived. */
  heardAt?: number;
  answeredBy?: Node;
}

export interface Response {
  status: number;
  contentType: string | undefined;
  /** The one that it names, or ''. */
  cluster: string;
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
  /** When part of any reply last arrived. */
  #heardAt = -Infinity;
  /** The streams that have brought part of a reply, and not yet all. */
  readonly #arriving = new Set<unknown>();
  #probedAt = 0;
  #nextProbe = 0;
  #redialAt = Infinity;
  #redialAfter = FIRST_REDIAL;
  #session?: http2.ClientHttp2Session;

  constructor(readonly address: string, private readonly credentials: Credentials, private readonly binding: Binding) {}

  usable(): boolean {
    return this.up && this.binding.leadsHome(this.address);
  }

  refused(): void {
    this.suspect = true;
    this.#redialAt = Math.min(this.#redialAt, performance.now() + this.#redialAfter);
  }

  cost(): number {
    return (this.#inFlight + 1 + Math.random()) * (this.#distance + NEARBY);
  }

  /** How long a request may wait here for its hedge, however slow earlier calls were. */
  patienceFor(request: Request): number {
    return MAX_HEDGE_DELAY + this.#distance + (request.body?.length ?? 0) / SLOWEST_UPLOAD;
  }

  probeIfDue(): void {
    const began = performance.now();
    if (this.#session?.closed || this.#session?.destroyed) this.up = false;
    if ((this.usable() && !this.suspect && this.#probes >= DISTANCE_PROBES) || began < this.#nextProbe) return;
    this.#probedAt = began;
    this.#nextProbe = Infinity;
    if (!this.#session || this.#session.closed || this.#session.destroyed) this.#connect();
    this.#probe('/readyz', response => {
      if (!response || response.cluster) return this.#probed(began, response, true);
      // A proxy may keep /readyz to itself, but a node names its cluster on any path.
      this.#probe('/v1/', second => {
        if (!second || second.cluster) return this.#probed(began, second && response, true);
        // Only here does 0.1.0 name its cluster, which may disagree.
        this.#probe('/v1/decisions?limit=0', () => this.#probed(began, response, false));
      });
    });
  }

  /** Hedges a probe until one attempt ends. Calls may be waiting for it, and a balancer may give it to a frozen node. */
  #probe(path: string, ended: (response?: Response) => void): void {
    let open = true;
    let timer: NodeJS.Timeout;
    const attempt = (delay: number): void => {
      timer = setTimeout(attempt, delay, 2 * delay).unref();
      this.send({method: 'GET', path, inDoubt: 0}, Infinity, response => {
        if (!open) return;
        open = false;
        clearTimeout(timer);
        ended(response);
      });
    };
    attempt(PROBE_HEDGE_DELAY);
  }

  #probed(began: number, response: Response | undefined, named: boolean): void {
    const now = performance.now();
    this.#nextProbe = now + PROBE_INTERVAL;
    if (!response && this.up) return; // send() has found that the connection works
    if (!response) return this.close();
    if (!named) {
      this.#fail(new Error(`status ${response.status}, and ${UNNAMED}`));
      return this.close();
    }
    if (response.status === 200) {
      this.#redialAt = Infinity;
      this.#redialAfter = FIRST_REDIAL;
    } else if (now >= this.#redialAt && !this.#arriving.size) { // behind a load balancer, another connection may reach another node
      this.#redialAfter = Math.min(2 * this.#redialAfter, LONGEST_REDIAL);
      this.#fail(new Error('the node goes on refusing calls'));
      return this.close();
    }
    this.up = true;
    this.suspect = response.status !== 200;
    this.#distance = Math.min(this.#distance, now - began);
    this.#probes++;
  }

  #fail(error: Error): void {
    this.up = false;
    this.trouble = `${this.address}: ${error.message}`;
    this.binding.noteFailure(this.address, error, performance.now() - this.#probedAt);
  }

  #connect(): void {
    this.#redialAt = Infinity;
    const {tls} = this.credentials;
    this.#session = http2.connect(`${tls ? 'https' : 'http'}://${this.address}`, {...tls, maxSessionMemory: 1024})
      .on('error', () => {}) // each stream reports it
      .on('connect', (session: http2.ClientHttp2Session) => session.destroyed || session.setLocalWindowSize(1 << 24));
    this.#session.unref(); // it is the timers of calls that keep the process alive
  }

  /** Sends a request, and later calls `ended`, without a response if none came. Returns a function that cancels it. */
  send(request: Request, timeLeft: number, ended: (response?: Response) => void): () => void {
    const timeout = this.#session?.connecting ? CONNECT_TIMEOUT : ATTEMPT_TIMEOUT + (request.wait ?? 0) + Math.floor((request.body?.length ?? 0) / SLOWEST_UPLOAD);
    const headers: http2.OutgoingHttpHeaders = {':method': request.method, ':path': request.path, ...request.headers};
    if (request.body) headers['content-length'] = request.body.length;
    if (this.credentials.token) headers.authorization = `Bearer ${this.credentials.token}`;
    if (this.binding.cluster) headers['verdict-cluster'] = this.binding.cluster;
    if (timeLeft < timeout) headers['verdict-timeout'] = `${Math.ceil(timeLeft)}ms`;

    const load = request.wait ? 0 : 1;
    let stream: http2.ClientHttp2Stream | undefined;
    let open = true;
    const cancel = (): void => {
      if (!open) return;
      open = false;
      this.#inFlight -= load;
      this.#arriving.delete(stream);
      clearTimeout(timer);
      if (!stream?.readableEnded) stream?.close(http2.constants.NGHTTP2_CANCEL);
    };
    const end = (result: Response | Error): void => {
      if (!open) return;
      cancel();
      if (result instanceof Error) {
        this.#fail(result);
        return ended();
      }
      if (result.cluster) {
        this.binding.note(this.address, result.cluster);
        const {cluster} = this.binding;
        if (cluster && cluster !== result.cluster) this.trouble = `${this.address} belongs to cluster ${result.cluster}, and this client to ${cluster}`;
      }
      ended(result);
    };
    let silentSince = performance.now();
    const timer = setTimeout(() => {
      if (this.#heardAt <= Math.max(silentSince, performance.now() - ATTEMPT_TIMEOUT)) return end(new Error('no reply in time'));
      this.suspect = true; // the connection works: a balancer may have given just this request to a frozen node
      cancel();
      ended();
    }, timeout).unref();
    this.#inFlight += load;
    try {
      stream = this.#session!.request(headers, {endStream: !request.body});
      collect(stream, end);
      stream.on('response', () => (this.#heardAt = performance.now()));
      stream.on('data', () => { // the timeout is for silence, so a long reply may take its time
        silentSince = this.#heardAt = request.heardAt = performance.now();
        if (!open) return;
        timer.refresh();
        this.#arriving.add(stream);
      });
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
    if (head && !stream.rstCode && !stream.destroyed && isWhole(head, body)) {
      end({status: head[':status']!, contentType: head['content-type'], cluster: `${head['verdict-cluster'] ?? ''}`, body});
    }
  });
  stream.on('close', () => end(CUT_SHORT));
}

/** A proxy may drop Content-Length, and then end a reply that was cut short as if it were whole. */
function isWhole(head: http2.IncomingHttpHeaders, body: Buffer): boolean {
  if (body.length !== Number(head['content-length'] ?? body.length)) return false;
  if (!head['verdict-cluster']) return true; // it will not count anyway
  if (head['content-type'] === 'application/octet-stream') return head['verdict-length'] === `${body.length}`;
  return !head['content-type']?.endsWith('json') || body.at(-1) === 0x0a;
}

const CUT_SHORT = new Error('the connection or the stream was closed');
