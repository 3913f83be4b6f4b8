// Gets a request answered by some node: balancing, hedging and retries.
// sdk/README.md describes the policy, which the Python and Java packages share.
import {readFileSync} from 'node:fs';
import {dirname, join} from 'node:path';
import {checkServerIdentity, createSecureContext, type PeerCertificate} from 'node:tls';

import {Binding} from './binding.js';
import {ConflictError, DeniedError, InvalidError, UnavailableError, type VerdictError} from './errors.js';
import {type Credentials, Node, PROBE_INTERVAL, type Request, type Response, UNNAMED} from './node.js';

// Times are in milliseconds.
const MIN_HEDGE_DELAY = 25;
const FIRST_LATENCY = 75; // assumed until some have been measured
const SLOWNESS_LASTS = 3000; // for which slow answers show that the cluster is slow
const RETRY_BUDGET = 50;
const RETRY_SHARE = 0.1;
const RETRY_REWARD = 2; // earned by a call that was refused and then answered, or a spent budget would stay so

export const LIST_PATH = '/v1/decisions';
const DEV_ENDPOINTS = '127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404';
const ENDPOINT = /^(?:https?:\/\/)?((?:\[[0-9a-fA-F:.]+\]|[^\s:/]+):\d+)\/?$/;

/** Each option defaults to a variable of the environment, as on the command line. */
export interface ClientOptions {
  /** Some nodes, as HOST:PORT. By default VERDICT_ENDPOINTS, or else those of `verdict dev`. */
  endpoints?: readonly string[];
  // TLS is off since it needs the cluster's files. Turn it on for every cluster that has it. It gains secrecy and an identity;
  // its cost was not measured in this package (journal/who-may-decide.md).
  /** The file of the authority to trust, which turns TLS on. By default VERDICT_CA. */
  ca?: string;
  /** The file with a certificate and its key, or with a token. By default VERDICT_CREDENTIAL. */
  credential?: string;
  // A pin keeps a client from ever using a wrong cluster, and spares its first call the wait for other endpoints: up to 250
  // ms, or 2 to 3 s if half are silent. It is off since only the caller can know the id. Set it wherever there is more than
  // one cluster (journal/bug-two-clusters-one-client.md).
  /** The id of the only cluster to take answers from, which is in its cluster file. By default VERDICT_CLUSTER. */
  cluster?: string;
}

/** When a call must end, by `performance.now()` or by a signal. */
export interface Limit {
  deadline: number;
  signal: AbortSignal | undefined;
}

export interface Problem {
  type: string;
  status: number;
  detail: string;
}

/** Returns the error for a problem. Only UnavailableError is worth a retry. */
export function errorOf({type, status, detail}: Problem): VerdictError {
  if (type === 'urn:verdict:problem:conflicting-decisions') return new ConflictError(detail);
  if (status >= 500 || status === 408 || status === 429) return new UnavailableError(detail);
  return status === 401 || status === 403 ? new DeniedError(detail) : new InvalidError(detail);
}

function problemIn({status, contentType, body}: Response): Problem {
  const foreign = {type: '', status, detail: `status ${status}, not from Verdict; check the endpoints and any proxy`};
  try {
    return contentType === 'application/problem+json' ? {...foreign, ...JSON.parse(body.toString()), status} : foreign;
  } catch {
    return foreign;
  }
}

function refusesEveryCall({body}: Response): boolean {
  try {
    return body.toString('latin1', 0, 32).startsWith('{"results":[{"problem"') &&
      JSON.parse(body.toString()).results.every(({problem}: {problem?: Problem}) => problem && errorOf(problem) instanceof UnavailableError);
  } catch {
    return false;
  }
}

/** Returns how long a call should pause before it tries again. That grows with its age. */
export function pauseAfter(elapsed: number): number {
  return 1 + Math.min(elapsed / 2, PROBE_INTERVAL) * (0.5 + Math.random() / 2);
}

/** The recent latencies and the retry budget of one kind of request. */
class Pace {
  budget = RETRY_BUDGET;
  readonly #latencies = new Float64Array(64).fill(FIRST_LATENCY, 0, 1);
  #count = 1;
  #toppedUp = -Infinity;
  #slowest = 0;
  #slowUntil = 0;

  /** Once a second an answer makes sure of one hedge, since an outage may have left nothing. */
  topUp(now: number): void {
    if (this.budget < 1 && now >= this.#toppedUp + 1000) [this.budget, this.#toppedUp] = [1, now];
  }

  observe(latency: number): void {
    this.#latencies[this.#count++ % this.#latencies.length] = latency;
    const now = performance.now();
    if (latency >= this.#slowest || now >= this.#slowUntil) [this.#slowest, this.#slowUntil] = [latency, now + SLOWNESS_LASTS];
  }

  /** Only calls that were slow just now take the delay beyond `patience`. */
  hedgeDelay(patience: number): number {
    const sorted = this.#latencies.slice(0, this.#count).sort();
    const most = patience + (performance.now() < this.#slowUntil ? 2 * this.#slowest : 0);
    return Math.min(Math.max(MIN_HEDGE_DELAY, 2 * sorted[Math.floor(sorted.length * 0.9)]!), most);
  }
}

export class Cluster {
  closed = false;
  readonly binding: Binding;
  readonly nodes: Node[];
  readonly #paces = {GET: new Pace(), PUT: new Pace(), POST: new Pace(), wait: new Pace(), list: new Pace()};

  constructor(options: ClientOptions) {
    const {env} = process;
    const endpoints = options.endpoints ?? (env.VERDICT_ENDPOINTS || DEV_ENDPOINTS).split(/[\s,]+/).filter(Boolean);
    const addresses = endpoints.map(endpoint => ENDPOINT.exec(endpoint)?.[1] ?? '');
    if (!addresses.length || !addresses.every(address => URL.canParse(`http://${address}`))) {
      throw new InvalidError(`cannot read the endpoints "${endpoints}"; write HOST:PORT,...`);
    }
    const ca = options.ca || env.VERDICT_CA;
    const credential = options.credential || env.VERDICT_CREDENTIAL;
    const secure = ca || credential || endpoints.some(endpoint => endpoint.startsWith('https://'));
    const credentials = secure ? loadCredentials(ca, credential) : {};
    const distinct = [...new Set(addresses)];
    this.binding = new Binding(distinct, options.cluster || env.VERDICT_CLUSTER || '');
    this.nodes = distinct.map(address => new Node(address, credentials, this.binding));
  }

  close(): void {
    this.closed = true;
    for (const node of this.nodes) node.close();
  }

  /** Returns the first answer of any node, or nothing if that is "undecided". */
  ask(request: Request, limit: Limit): Promise<Response | undefined> {
    const pace = this.#paces[request.wait ? 'wait' : request.path.startsWith(LIST_PATH) ? 'list' : request.method];
    pace.budget = Math.min(pace.budget + RETRY_SHARE, RETRY_BUDGET);
    return new Promise((resolve, reject) => new Call(this, pace, request, limit, resolve, reject).start());
  }

  choose(tried: Map<Node, number>): Node | undefined {
    this.binding.chooseIfDue();
    for (const node of this.nodes) node.probeIfDue();
    const ranked = this.nodes.filter(node => node.usable()).map(node => ({node, tries: tried.get(node) ?? 0, cost: node.cost()}));
    return ranked.sort((a, b) => a.tries - b.tries || Number(a.node.suspect) - Number(b.node.suspect) || a.cost - b.cost)[0]?.node;
  }

  trouble(): string {
    if (this.closed) return 'the client is closed';
    return this.binding.doubt() || (this.nodes.find(node => !node.usable())?.trouble ?? 'no reply in time');
  }
}

interface Attempt {
  node: Node;
  sent: number;
  cancel: () => void;
}

/** The attempts of one request. */
class Call {
  readonly #open = new Set<Attempt>();
  readonly #tried = new Map<Node, number>();
  /** Those that have rejected it without naming a cluster. */
  readonly #unnamed = new Set<Node>();
  readonly #began = performance.now();
  // The next attempt is made at #due. Before #free, it must be paid for from the budget.
  #due = 0;
  #free = 0;
  #firstSent = Infinity;
  #paid = 0;
  #shed = false;
  #refusal?: VerdictError;
  #rejection?: VerdictError;
  #timer?: NodeJS.Timeout;
  #done = false;

  constructor(
    private readonly cluster: Cluster,
    private readonly pace: Pace,
    private readonly request: Request,
    private readonly limit: Limit,
    private readonly resolve: (response: Response | undefined) => void,
    private readonly reject: (error: VerdictError) => void,
  ) {}

  start(): void {
    this.limit.signal?.addEventListener('abort', this.#step);
    this.#step();
  }

  readonly #step = (): void => {
    if (this.#done) return;
    const {deadline, signal} = this.limit;
    const now = performance.now();
    if (signal?.aborted) return this.#finish(new UnavailableError('the call was aborted', {cause: signal.reason}));
    // After a rejection, only the attempts still open can show that nothing is left in doubt.
    if (!(now < deadline) || this.cluster.closed || (this.#rejection && !this.#open.size)) {
      return this.#finish(this.#rejection ?? this.#refusal ?? new UnavailableError(this.cluster.trouble()));
    }
    if (this.#rejection) this.#due = Infinity;
    else if (now >= this.#due) this.#attempt(now);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(this.#step, Math.min(Math.ceil(Math.min(this.#due, deadline) - now), 2 ** 31 - 1));
  };

  #attempt(now: number): void {
    const node = this.cluster.choose(this.#tried);
    if (this.cluster.binding.trouble) {
      this.#rejection = new InvalidError(this.cluster.binding.trouble);
      this.#due = now;
      return;
    }
    const arriving = this.#open.size && now < (this.request.heardAt ?? -Infinity) + PROBE_INTERVAL; // a hedge would only share the link with it
    if (!node || arriving || (now < this.#free && this.pace.budget < 1)) {
      this.#due = now + pauseAfter(now - this.#began);
      return;
    }
    if (now < this.#free) {
      this.pace.budget--;
      this.#paid++;
    }
    this.#firstSent = Math.min(this.#firstSent, now);
    this.#due = now + this.pace.hedgeDelay(node.patienceFor(this.request)) * 2 ** this.#open.size;
    this.#free = Infinity;
    // Silence says nothing about a node that holds a wait, so two nodes hold it.
    if (this.request.wait) this.#due = this.#free = this.#open.size ? Infinity : this.#due;
    const cancel = node.send(this.request, this.limit.deadline - now, response => this.#ended(attempt, response));
    const attempt = {node, sent: now, cancel};
    this.#open.add(attempt);
    this.#tried.set(node, (this.#tried.get(node) ?? 0) + 1);
    this.request.inDoubt++;
  }

  #ended(attempt: Attempt, response: Response | undefined): void {
    if (this.#done) return;
    this.#open.delete(attempt);
    const {binding} = this.cluster;
    if (!response || binding.trouble || (response.cluster && response.cluster !== binding.cluster)) {
      if (response?.status === 421) this.request.inDoubt--;
      this.#due = this.#free = 0;
      return this.#step();
    }
    const problem = response.status === 200 || response.status === 201 ? undefined : problemIn(response);
    const isAnswer = !problem || problem.type === 'urn:verdict:problem:undecided';
    if (isAnswer && response.cluster) {
      // Being quick to refuse a batch's calls must not beat a node that may yet serve them.
      if (this.#open.size && this.request.method === 'POST' && refusesEveryCall(response)) return attempt.node.refused();
      return this.#answered(attempt, problem ? undefined : response);
    }
    const error = isAnswer ? new UnavailableError(`${attempt.node.address}: ${UNNAMED}`) : errorOf(problem);
    if (error instanceof ConflictError) return this.#finish(error);
    if (error instanceof UnavailableError) {
      this.#shed ||= response.status === 429;
      this.#refused(error, attempt.node);
    } else if (response.cluster) {
      this.#rejection = error;
      this.request.inDoubt--;
    } else { // a proxy may say anything about an answer that it has lost, and another endpoint may serve the call
      this.#refused(new UnavailableError(`${attempt.node.address}: ${error.message}`), attempt.node);
      if (this.#unnamed.add(attempt.node).size === this.cluster.nodes.length) this.#rejection = error;
    }
    this.#step();
  }

  #refused(error: VerdictError, node: Node): void {
    const now = performance.now();
    this.#refusal = error;
    node.refused();
    this.#due = now + pauseAfter(now - this.#began);
    this.#free = Math.min(this.#free, now + 1000 * (1 + Math.random()));
  }

  #answered({node, sent}: Attempt, response: Response | undefined): void {
    this.request.answeredBy = node;
    if (sent > this.#firstSent && !this.#shed) { // one node was in trouble, and not the cluster
      this.pace.budget = Math.min(this.pace.budget + this.#paid + (this.#refusal ? RETRY_REWARD : 0), RETRY_BUDGET);
    }
    this.pace.topUp(performance.now());
    if (!this.request.wait) {
      this.pace.observe(performance.now() - sent);
      for (const other of this.#open) other.node.suspect ||= other.sent < sent; // it was overtaken
    }
    this.#finish(response);
  }

  #finish(result: Response | VerdictError | undefined): void {
    this.#done = true;
    clearTimeout(this.#timer);
    this.limit.signal?.removeEventListener('abort', this.#step);
    // Attempts other than waits stay open, to count against a silent node. After "undecided" a wait's twin is about to end too,
    // and to cancel it would cost a balancer its connection to the node.
    if (this.request.wait && result) for (const attempt of this.#open) attempt.cancel();
    if (result instanceof Error) this.reject(result);
    else this.resolve(result);
  }
}

/** Returns the list `revoked` of the access file beside the authority's. A client need not have that, nor the right to read a node's. */
function readRevoked(caFile: string): bigint[] {
  let text;
  try {
    text = readFileSync(join(dirname(caFile), 'access.yaml'), 'utf8').replace(/^\uFEFF|#.*/g, '');
  } catch (error) {
    if (['ENOENT', 'EACCES', 'EPERM'].includes((error as NodeJS.ErrnoException).code!)) return [];
    throw error;
  }
  const lists = [...text.matchAll(/(?:^|[{,]\s*)["']?revoked["']? *:(\s*\[[^\]]*\]|(?:\s*-.*)*)/gm)].map(match => match[1]).join(' ');
  return (lists.match(/[\w:]+/g) ?? []).map(serial => BigInt(`0x${serial.replaceAll(':', '')}`));
}

function loadCredentials(caFile: string | undefined, credentialFile: string | undefined): Credentials {
  try {
    const ca = caFile ? readFileSync(caFile) : undefined;
    const secret = credentialFile ? readFileSync(credentialFile, 'utf8').trim() : undefined;
    const token = secret && !/\s/.test(secret) ? secret : undefined;
    if (token && !/^[!-~]+$/.test(token)) throw new Error('a token is printable ASCII');
    const pair = token ? undefined : secret;
    const revoked = caFile ? readRevoked(caFile) : [];
    const check = (host: string, certificate: PeerCertificate): Error | undefined =>
      revoked.includes(BigInt(`0x${certificate.serialNumber}`)) ? new Error('its certificate is revoked') : checkServerIdentity(host, certificate);
    return {tls: {secureContext: createSecureContext({ca, cert: pair, key: pair, minVersion: 'TLSv1.3'}), checkServerIdentity: check}, token};
  } catch (cause) {
    throw new InvalidError(`cannot load the authority ${caFile}, the access.yaml beside it or the credential ${credentialFile}: ${cause}`, {cause});
  }
}
