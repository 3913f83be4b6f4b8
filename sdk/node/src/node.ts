// One node of the cluster: its HTTP/2 connection, and what the client knows of its health.
//
// Node emits a stream's events while nghttp2 is still parsing, and runs the caller's code after an `await` there too. To destroy
// a session or reset a stream at that moment frees memory that the parser goes on to use. So both wait for setImmediate.
import {X509Certificate} from 'node:crypto';
import http2 from 'node:http2';
import net from 'node:net';
import tls from 'node:tls';

import type {Trust} from './credentials.js';
import {Denials} from './denials.js';
import {isRevoked} from './revocation.js';
import type {Place, Settings} from './settings.js';

// Times are in milliseconds.
const ATTEMPT_TIMEOUT = 3000; // a running node answers within 2 s
export const SLOWEST_UPLOAD = 128; // bytes a millisecond, for which an attempt is given more time
const CONNECT_TIMEOUT = 10_000;
const MAX_HEDGE_DELAY = 500; // leaves time to get past two frozen nodes within the promised 2 s
const FIRST_REDIAL = 2000; // how long a connection is kept to a node that cannot serve
const LONGEST_REDIAL = 4000; // within the 5 s that a majority is given to settle
export const PROBE_INTERVAL = 250;
const PROBE_HEDGE_DELAY = 500; // doubles with each hedge
const DISTANCE_PROBES = 4; // the first includes a handshake, so it says little about distance
const SHARE_FOR_WAITS = 7 / 8; // of the streams that the server allows; the rest are kept for calls that end soon
const NEARBY = 5; // differences in distance well below this do not matter
const AS_PROBE = {'verdict-probe': '1'}; // or a rate limit would hold it back, and the beats behind it

export const UNNAMED = 'its reply names no cluster; it must be a node, or a proxy that passes on Verdict-Cluster';

export interface Request {
  method: 'GET' | 'PUT' | 'POST' | 'DELETE';
  path: string;
  headers?: Record<string, string>;
  body?: Buffer;
  /** How long the node may hold it. */
  wait?: number;
  /** It is the plain read with which a wait begins. */
  beginsWait?: boolean;
  /** It is a part of a batch whose groups seem to have stopped. */
  wasRefused?: boolean;
  /** Counts the attempts that were sent and not rejected, and so may take effect. */
  inDoubt: number;
  /** When part of a reply last arrived. */
  heardAt?: number;
  /** To be asked first, while it is well. */
  preferred?: Node;
  /** If a node that holds this slot answers it sooner. */
  slot?: string;
  answeredBy?: Node;
}

export interface Response {
  status: number;
  contentType: string | undefined;
  /** The one that it names, or ''. */
  cluster: string;
  /** Whom the node takes the client for, in some answers. */
  identity: string;
  /** Its id in the answer to a probe, or -1. */
  node: number;
  body: Buffer;
}

export class Node {
  /** It answered the last probe, and no connection has broken since. */
  up = false;
  suspect = false;
  trouble: string;
  /** The one that it named last. */
  cluster = '';
  /** It has named one, or failed. */
  hasBeenTried = false;
  /** As its last probe said, or -1. */
  id = -1;
  inFlight = 0;
  readonly address: string;
  readonly denials = new Denials();
  /** The host as a certificate has it: without a name's last dot, or an address's zone. */
  readonly #name: string;
  readonly #authority: string;
  readonly #trust: Trust | undefined;
  #distance = Infinity;
  #probes = 0;
  /** When part of any reply last arrived. */
  #heardAt = -Infinity;
  /** The streams that have brought part of a reply, and not yet all. */
  readonly #arriving = new Set<unknown>();
  /** How many waits have a stream. */
  #waiting = 0;
  /** What sends each of the other waits, oldest first. */
  readonly #unsentWaits = new Set<() => void>();
  #nextProbe = 0;
  #redialAt = Infinity;
  #redialAfter = FIRST_REDIAL;
  #socket: net.Socket | undefined;
  #session: http2.ClientHttp2Session | undefined;

  constructor(private readonly place: Place, readonly ip: string, private readonly settings: Settings) {
    this.#name = place.host.replace(/\.$|%.*/, '');
    this.#authority = `${net.isIPv6(this.#name) ? `[${this.#name}]` : this.#name}:${place.port}`;
    this.address = place.host === ip ? this.#authority : `${this.#authority} at ${ip}`;
    this.trouble = `${this.address} has not answered`;
    this.#trust = settings.credentials?.trust;
  }

  usable(): boolean {
    return this.up && !this.denials.wantsRedial && this.cluster === this.settings.cluster;
  }

  /** Says whether the authorities, the revocations or the client's certificate have changed since it was made. */
  isOutdated(): boolean {
    return this.#trust !== this.settings.credentials?.trust;
  }

  /** Says whether the revocations have changed since it was made. */
  mayBeRevoked(): boolean {
    return this.#trust?.revoked.length !== this.settings.credentials?.trust.revoked.length;
  }

  refused(): void {
    this.suspect = true;
    this.#redialAt = Math.min(this.#redialAt, performance.now() + this.#redialAfter);
  }

  holdsWaits(): boolean {
    return this.#waiting > 0;
  }

  cost(): number {
    return (this.inFlight + 1 + Math.random()) * (this.#distance + NEARBY);
  }

  /** How long a request may wait here for its hedge, however slow earlier calls were. */
  patienceFor(request: Request): number {
    return MAX_HEDGE_DELAY + this.#distance + (request.body?.length ?? 0) / SLOWEST_UPLOAD;
  }

  probeIfDue(): void {
    const began = performance.now();
    if (this.denials.wantsRedial) {
      if (this.inFlight || this.#nextProbe === Infinity) return; // to break off a proposal would leave its outcome unknown
      [this.denials.wantsRedial, this.#nextProbe] = [false, 0];
      this.close();
    }
    const hasEnded = !this.#session || this.#session.closed || this.#session.destroyed;
    if (hasEnded) this.up = false;
    if ((this.usable() && !this.suspect && this.#probes >= DISTANCE_PROBES) || began < this.#nextProbe) return;
    this.#nextProbe = Infinity;
    if (hasEnded) this.#connect();
    this.#probe('/readyz', response => {
      if (!response || response.cluster) return this.#probed(began, response, true);
      // A proxy may keep /readyz to itself, but a node names its cluster on any path.
      this.#probe('/v1/', second => this.#probed(began, second && response, Boolean(second?.cluster)));
    });
  }

  /** Hedges a probe until one attempt ends. Calls may be waiting for it, and a balancer may give it to a frozen node. */
  #probe(path: string, ended: (response?: Response) => void): void {
    let open = true;
    let timer: NodeJS.Timeout;
    const attempt = (delay: number): void => {
      timer = setTimeout(attempt, delay, 2 * delay).unref();
      this.send({method: 'GET', path, headers: AS_PROBE, inDoubt: 0}, Infinity, this.settings.tokens()[0], response => {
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
    this.id = response.node;
    this.#distance = Math.min(this.#distance, now - began);
    if (++this.#probes <= DISTANCE_PROBES && this.settings.credentials?.lacksIdentity()) {
      this.send({method: 'GET', path: '/v1/cluster', headers: AS_PROBE, inDoubt: 0}, Infinity, this.settings.tokens()[0], () => {}); // whose answer names it
    }
  }

  #fail(error: Error): void {
    this.up = false;
    this.trouble = `${this.address}: ${error.message}`;
    this.hasBeenTried = true;
  }

  #connect(): void {
    this.#redialAt = Infinity;
    const settings = {initialWindowSize: 1 << 21}; // so that a large answer needs no further round trip
    // Each request states its own authority.
    this.#session = http2.connect(`${this.#trust ? 'https' : 'http'}://verdict`, {createConnection: () => (this.#socket = limitDial(this.#dial())), maxSessionMemory: 1024, settings})
      .on('error', () => {}) // each stream reports it
      .on('connect', (session: http2.ClientHttp2Session) => session.destroyed || session.setLocalWindowSize(1 << 24));
    this.#session.unref(); // it is the timers of calls that keep the process alive
  }

  #dial(): net.Socket {
    const [name, trust, to] = [this.#name, this.#trust, {host: this.ip, port: this.place.port}];
    if (!trust) return net.connect(to);
    const checkServerIdentity = (_: string, certificate: tls.PeerCertificate): Error | undefined => {
      if (isRevoked(certificate as tls.DetailedPeerCertificate, trust)) return new Error('its certificate is revoked');
      if (!net.isIP(name)) return tls.checkServerIdentity(name, certificate);
      return new X509Certificate(certificate.raw).checkIP(name) ? undefined : new Error(`its certificate is not for ${name}`);
    };
    return tls.connect({...to, servername: net.isIP(name) ? undefined : name, ALPNProtocols: ['h2'], secureContext: trust.context, checkServerIdentity});
  }

  /** Sends a request, and later calls `ended`, without a response if none came. Returns a function that cancels it. */
  send(request: Request, timeLeft: number, token: string, ended: (response?: Response) => void): () => void {
    const timeout = this.#session?.connecting ? CONNECT_TIMEOUT : ATTEMPT_TIMEOUT + (request.wait ?? 0) + Math.floor((request.body?.length ?? 0) / SLOWEST_UPLOAD);
    const headers: http2.OutgoingHttpHeaders = {':method': request.method, ':authority': this.#authority, ':path': request.path, ...request.headers};
    if (request.body) headers['content-length'] = request.body.length;
    if (token) headers.authorization = `Bearer ${token}`;
    if (this.settings.cluster) headers['verdict-cluster'] = this.settings.cluster;
    const {credentials} = this.settings;
    if (credentials?.identity) headers['verdict-identity'] = credentials.identity; // a node refuses the request if its credential is another's
    if (credentials && request.method !== 'GET') credentials.maybeAdmitted++;
    if (timeLeft < timeout) headers['verdict-timeout'] = `${Math.ceil(timeLeft)}ms`;

    const load = request.wait ? 0 : 1;
    let stream: http2.ClientHttp2Stream | undefined;
    let open = true;
    const cancel = (): void => {
      if (!open) return;
      open = false;
      this.inFlight -= load;
      this.#arriving.delete(stream);
      clearTimeout(timer);
      if (stream && !stream.readableEnded) setImmediate(() => stream!.close(http2.constants.NGHTTP2_CANCEL));
      if (request.wait && !this.#unsentWaits.delete(begin)) {
        this.#waiting--;
        this.#sendWaits();
      }
    };
    const end = (result: Response | Error): void => {
      if (!open) return;
      cancel();
      if (result instanceof Error) {
        this.#fail(result);
        return ended();
      }
      if (result.cluster) {
        [this.cluster, this.hasBeenTried] = [result.cluster, true];
        const cluster = (this.settings.cluster ||= result.cluster);
        if (cluster !== result.cluster) this.trouble = `${this.address} belongs to cluster ${result.cluster}, and this client to ${cluster}`;
        else if (credentials?.lacksIdentity()) credentials.identity = result.identity;
        if (credentials && request.method !== 'GET' && result.status === 401) credentials.maybeAdmitted--;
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
    this.inFlight += load;
    const begin = (): void => {
      try {
        if (!this.#session) throw CUT_SHORT;
        stream = this.#session.request(headers, {endStream: !request.body});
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
    };
    if (request.wait) {
      this.#unsentWaits.add(begin);
      this.#sendWaits();
    } else {
      begin();
    }
    return cancel;
  }

  #sendWaits(): void {
    for (const begin of this.#unsentWaits) {
      // A session that has ended has no settings, and fails each wait at once.
      if (this.#waiting >= (this.#session?.remoteSettings?.maxConcurrentStreams ?? Infinity) * SHARE_FOR_WAITS) return;
      this.#unsentWaits.delete(begin);
      this.#waiting++;
      begin();
    }
  }

  close(): void {
    const [session, socket] = [this.#session, this.#socket];
    this.#session = this.#socket = undefined;
    setImmediate(() => {
      session?.destroy();
      if (socket?.connecting) socket.destroy(); // the session would wait for it
    });
  }
}

/** A socket keeps its process alive while it is connecting, whatever unref() says, and the kernel would try for minutes. */
function limitDial(socket: net.Socket): net.Socket {
  const timer = setTimeout(() => socket.destroy(new Error('no connection in time')), ATTEMPT_TIMEOUT).unref();
  return socket.once('connect', () => clearTimeout(timer));
}

function collect(stream: http2.ClientHttp2Stream, end: (result: Response | Error) => void): void {
  const chunks: Buffer[] = [];
  let head: (http2.IncomingHttpHeaders & http2.IncomingHttpStatusHeader) | undefined;
  stream.on('response', headers => (head = headers)).on('data', chunk => chunks.push(chunk)).on('error', end);
  stream.on('end', () => {
    // Node also ends a stream whose connection broke, and part of a value must never pass for the decision.
    const body = Buffer.concat(chunks);
    if (head && !stream.rstCode && !stream.destroyed && isWhole(head, body)) {
      const [cluster, identity] = [`${head['verdict-cluster'] ?? ''}`, `${head['verdict-identity'] ?? ''}`];
      end({status: head[':status']!, contentType: head['content-type'], cluster, identity, node: Number(head['verdict-node'] ?? -1), body});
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
