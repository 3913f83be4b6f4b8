// Gets a request answered by some node: balancing, hedging and retries.
// sdk/README.md describes the policy, which the Python and Java packages share.
import {Endpoint} from './endpoint.js';
import {
  BeyondHeadError, ConflictError, DeniedError, InvalidError, MismatchError, NotHeadError, RetiredError, SealedError, UnavailableError, type VerdictError,
} from './errors.js';
import {type Node, PROBE_INTERVAL, type Request, type Response, SLOWEST_UPLOAD, UNNAMED} from './node.js';
import {LEAST_NODES, Placement} from './placement.js';
import {Ramp} from './ramp.js';
import type {Settings} from './settings.js';
import {Turns} from './turns.js';

// Times are in milliseconds.
const MIN_HEDGE_DELAY = 25;
const MAX_UPLOAD_DELAY = 600; // what a batch's upload may add to that
const THIRD_NODE_BY = 1700; // so that two frozen nodes cost under 2 s; the later beyond that a second is asked, the less hurry there is
const FIRST_LATENCY = 75; // assumed until some have been measured
const SLOWNESS_LASTS = 3000; // for which slow answers show that the cluster is slow
const OVER_LONGEST = 1.1; // while it is, a call is hedged only after so many times the longest latency that is kept
const OVER_MEDIAN = 1.5; // and so many times the median, since on a full link all calls slow down together
const RETRY_BUDGET = 50;
const RETRY_SHARE = 0.1;
const RETRY_REWARD = 2; // earned by a call that was refused and then answered, or a spent budget would stay so
const FIRST_WAITS = 2; // so many may begin at once in a new client
const WAITS_GROWTH = 1 / 16; // and so many more for each that has begun
const WAITS_TURN = 50;
const BATCHES = 32; // so many batches and listings may begin at once
const BATCHES_TURN = 250;
const PLENTY_OF_BATCHES = 256;
const WAIT_DOUBTS = 12; // rounds of 401s that a call passes over while the same connection holds waits, and so may lead to other nodes too
const MAX_SMALL_END = 4 << 10; // bytes
const LARGE_END_DELAY = 1500; // added to a larger one's hedge delay, since its hedge would share a slow link with it

export const LIST_PATH = '/v1/decisions';
export const WATCH_PATH = '/v1/watch';
export const ONCE_PATH = '/v1/once/';
export const BEAT_PATH = '/v1/heartbeats/';
export const LEADERS_PATH = '/v1/leaders/';
export const NOT_VERDICT = "the reply is not Verdict's; check the endpoints and any proxy";
const GONE = new Map(Object.entries({'sealed': SealedError, 'retired': RetiredError, 'not-head': NotHeadError, 'mismatch': MismatchError})
  .map(([kind, error]) => [`urn:verdict:problem:${kind}`, error]));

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

/** The token holds no term. */
export class DeposedError extends InvalidError {
  override name = 'InvalidError';
}

/** Returns the error for a problem. Only UnavailableError is worth a retry. */
export function errorOf({type, status, detail}: Problem): VerdictError {
  if (type === 'urn:verdict:problem:conflicting-decisions') return new ConflictError(detail);
  if (type === 'urn:verdict:problem:beyond-head') return new BeyondHeadError(detail); // which says nothing of the other attempts
  if (type === 'urn:verdict:problem:deposed') return new DeposedError(detail);
  const Gone = GONE.get(type);
  if (Gone) return new Gone(detail);
  if (status >= 500 || status === 408 || status === 429) return new UnavailableError(detail);
  return status === 401 || status === 403 ? new DeniedError(detail) : new InvalidError(detail);
}

/** Keeps a page that a proxy serves with status 200 from passing for a decision. */
export function holding(response: Response | undefined, contentType: string): Response {
  if (response?.contentType !== contentType) throw new InvalidError(NOT_VERDICT);
  return response;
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
    const unusual = Math.max(OVER_LONGEST * sorted.at(-1)!, OVER_MEDIAN * sorted[Math.floor(sorted.length / 2)]!);
    const slow = performance.now() < this.#slowUntil ? Math.min(unusual, 2 * this.#slowest) : 0;
    return Math.min(Math.max(MIN_HEDGE_DELAY, 2 * sorted[Math.floor(sorted.length * 0.9)]!), Math.max(patience, slow));
  }
}

export class Cluster {
  closed = false;
  readonly turns = new Turns();
  /** When a node last answered 429. */
  shedAt = -Infinity;
  /**
   * A balancer may need a new connection to a node for each batch or listing. A thousand handshakes would put it so far behind
   * that it failed every call, the heartbeat included.
   */
  readonly batches = new Ramp(BATCHES, 0, BATCHES_TURN, PLENTY_OF_BATCHES);
  /** Hundreds of waits that began together would stand before a proposal. */
  readonly waits = new Ramp(FIRST_WAITS, WAITS_GROWTH, WAITS_TURN);
  readonly #endpoints: Endpoint[];
  readonly #placement = new Placement();
  readonly #paces = {GET: new Pace(), PUT: new Pace(), POST: new Pace(), DELETE: new Pace(), wait: new Pace(), list: new Pace()};

  constructor(readonly settings: Settings) {
    this.#endpoints = settings.endpoints.map(place => new Endpoint(place, settings));
  }

  close(): void {
    this.closed = true;
    for (const endpoint of this.#endpoints) endpoint.close();
  }

  #usable(): Node[] {
    const usable = [];
    for (const {nodes} of this.#endpoints) for (const node of nodes) if (node.usable()) usable.push(node);
    return usable;
  }

  /** Returns the first answer of any node, or nothing if that is "undecided". */
  ask(request: Request, limit: Limit): Promise<Response | undefined> {
    const pace = this.#paces[request.wait ? 'wait' : request.path.startsWith(LIST_PATH) ? 'list' : request.method];
    pace.budget = Math.min(pace.budget + RETRY_SHARE, RETRY_BUDGET);
    return new Promise((resolve, reject) => new Call(this, pace, request, limit, resolve, reject).start());
  }

  /** Begins to open the connections that are missing. */
  tend(): void {
    if (this.closed) return;
    this.settings.credentials?.reloadIfDue();
    for (const endpoint of this.#endpoints) endpoint.tend();
  }

  choose(tried: Map<Node, number>, request: Request): Node | undefined {
    this.tend();
    const up = this.#usable();
    const isPlaced = request.slot && !tried.size && up.length >= LEAST_NODES;
    const best = isPlaced ? this.#placement.bestFor(request, up).filter(node => !node.suspect) : [];
    const ranked = (best.length ? best : up).map(node => ({node, tries: tried.get(node) ?? 0, cost: node === request.preferred ? 0 : node.cost()}));
    const chosen = ranked.sort((a, b) => a.tries - b.tries || Number(a.node.suspect) - Number(b.node.suspect) || a.cost - b.cost)[0]?.node;
    if (chosen && isPlaced) this.#placement.countCall(chosen, this.settings.tokens()[0]);
    return chosen;
  }

  trouble(): string {
    if (this.closed) return 'the client is closed';
    return this.#endpoints.flatMap(endpoint => endpoint.troubles()).slice(0, 5).join('; ') || 'no reply in time';
  }

  /** Says whether these are of every endpoint, and no other address is usable. */
  hasNoNodeBut(nodes: Set<Node>): boolean {
    return this.#endpoints.every(endpoint => endpoint.nodes.some(node => nodes.has(node))) && this.#usable().every(node => nodes.has(node));
  }

  /** Says whether these are most of the nodes, or three of more than five. */
  isMostly(nodes: Set<Node>): boolean {
    return 2 * nodes.size > Math.min(this.#endpoints.flatMap(endpoint => endpoint.nodes).length, 5) || this.hasNoNodeBut(nodes);
  }

  /** Says whether every endpoint has named another cluster. */
  isMisdirected(): boolean {
    return this.#endpoints.every(endpoint => endpoint.isMisdirected());
  }
}

interface Attempt {
  node: Node;
  sent: number;
  token: string;
  cancel: () => void;
}

/** The attempts of one request. */
class Call {
  readonly #open = new Set<Attempt>();
  readonly #tried = new Map<Node, number>();
  /** By token: the nodes that do not know it. */
  readonly #strangers = new Map<string, Set<Node>>();
  /** By token. */
  readonly #denials = new Map<string, DeniedError>();
  readonly #began = performance.now();
  // The next attempt is made at #due. Before #free, it must be paid for from the budget.
  #due = 0;
  #free = 0;
  #firstSent = Infinity;
  #paid = 0;
  #shed = false;
  #doubts = WAIT_DOUBTS;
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
    const {method, path, wait, preferred, beginsWait} = this.request;
    if ((method === 'POST' && !wait) || path.startsWith(LIST_PATH)) { // what a node holds would keep its place from the others
      this.#due = Infinity;
      this.cluster.batches.join(this.#begin, this.request.wasRefused);
    } else if (beginsWait || (path.startsWith(WATCH_PATH) && !preferred)) { // for half of its time at most
      this.#due = (this.#began + this.limit.deadline) / 2;
      this.cluster.waits.join(this.#begin);
    }
    this.#stepSoon();
  }

  readonly #begin = (): void => {
    if (this.#tried.size) return;
    this.#due = 0;
    this.#stepSoon();
  };

  readonly #stepSoon = (): void => this.cluster.turns.run(this.#step);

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
    this.#timer = setTimeout(this.#stepSoon, Math.min(Math.ceil(Math.min(this.#due, deadline) - now), 2 ** 31 - 1));
  };

  #attempt(now: number): void {
    const node = this.cluster.choose(this.#tried, this.request);
    if (!node && this.cluster.isMisdirected()) {
      const advice = 'correct the endpoints, the credential or VERDICT_CLUSTER';
      this.#rejection = new InvalidError(`each endpoint leads to the wrong cluster: ${this.cluster.trouble()}; ${advice}`);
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
    let delay = this.pace.hedgeDelay(node.patienceFor(this.request));
    if (this.#open.size === 1 && delay > THIRD_NODE_BY / 2) {
      const early = THIRD_NODE_BY - (now - this.#firstSent);
      delay = Math.min(delay, Math.max(early, -2 * early, MIN_HEDGE_DELAY));
    }
    this.#due = now + delay * 2 ** Math.max(this.#open.size - 1, 0); // two nodes may be frozen
    this.#free = Infinity;
    const size = this.request.body?.length ?? 0;
    // A hedge of a batch that is still being sent would only share the link with it.
    if (this.request.method === 'POST') this.#due += Math.min(size / SLOWEST_UPLOAD, MAX_UPLOAD_DELAY);
    else if (size > MAX_SMALL_END && this.request.path.startsWith(ONCE_PATH)) this.#due += LARGE_END_DELAY;
    // Silence says nothing about a node that holds a wait, so two nodes hold it.
    if (this.request.wait) this.#due = this.#free = this.#open.size ? Infinity : this.#due;
    // A second node would have to find a watcher's place anew.
    if (this.request.path.startsWith(WATCH_PATH)) this.#due = this.#free = Infinity;
    const tokens = this.cluster.settings.tokens();
    const token = tokens.find(each => !this.#denials.has(each)) ?? tokens[0];
    const cancel = node.send(this.request, this.limit.deadline - now, token, response => this.#ended(attempt, response));
    const attempt = {node, sent: now, token, cancel};
    this.#open.add(attempt);
    this.#tried.set(node, (this.#tried.get(node) ?? 0) + 1);
    this.request.inDoubt++;
  }

  #ended(attempt: Attempt, response: Response | undefined): void {
    if (this.#done) return;
    this.#open.delete(attempt);
    this.cluster.settings.credentials?.reloadIfDue();
    if (!response || attempt.node.mayBeRevoked() || (response.cluster && response.cluster !== this.cluster.settings.cluster)) {
      if (response?.status === 421) this.request.inDoubt--;
      this.#due = this.#free = 0;
      return this.#stepSoon();
    }
    const problem = [200, 201, 202, 204].includes(response.status) ? undefined : problemIn(response);
    const isAnswer = !problem || problem.type === 'urn:verdict:problem:undecided' || GONE.has(problem.type);
    if (isAnswer && response.cluster) {
      if (problem && GONE.has(problem.type)) {
        this.request.inDoubt--;
        return this.#answered(attempt, errorOf(problem));
      }
      // Being quick to refuse a batch's calls must not beat a node that may yet serve them.
      if (this.#open.size && this.request.method === 'POST' && refusesEveryCall(response)) return attempt.node.refused();
      return this.#answered(attempt, problem ? undefined : response);
    }
    const error = isAnswer ? new UnavailableError(`${attempt.node.address}: ${UNNAMED}`) : errorOf(problem);
    if (error instanceof ConflictError && response.cluster) return this.#finish(error);
    if (problem?.type === 'urn:verdict:problem:no-such-route' && [ONCE_PATH, BEAT_PATH].some(route => this.request.path.startsWith(route))) {
      this.request.inDoubt--;
      this.#refused(new UnavailableError(`${attempt.node.address} has a release that does not serve once; upgrade it`), attempt.node);
    } else if (error instanceof UnavailableError) {
      if (response.status === 429) [this.#shed, this.cluster.shedAt] = [true, performance.now()];
      if (problem?.type === 'urn:verdict:problem:not-begun') this.request.inDoubt--;
      this.#refused(error, attempt.node);
    } else if (response.cluster) {
      this.request.inDoubt--;
      if (error instanceof DeniedError) this.#denied(error, response.status, attempt);
      else this.#rejection = error;
    } else { // only Verdict's own answer is final: a balancer says 404 while it has no route, and anything about an answer that it has lost
      this.#refused(new UnavailableError(`${attempt.node.address}: ${error.message}`), attempt.node);
    }
    this.#stepSoon();
  }

  /** A denial is final only once the files have no other credential to try. A few nodes may only be late to learn of one. */
  #denied(error: DeniedError, status: number, {node, token}: Attempt): void {
    const unaware = new UnavailableError(`${node.address}: ${error.message}`);
    this.cluster.settings.credentials?.reload();
    if (!node.isOutdated()) {
      const strangers = (this.#strangers.get(token) ?? new Set()).add(node);
      this.#strangers.set(token, strangers);
      if (status === 401 && !this.cluster.isMostly(strangers)) return this.#refused(unaware, node);
      this.#denials.set(token, error);
    }
    const tokens = this.cluster.settings.tokens();
    if (tokens.every(each => this.#denials.has(each))) {
      if (status === 401 && !node.isOutdated() && this.#mayHideOthers([...this.#strangers.get(token)!])) {
        this.#strangers.clear();
        this.#denials.clear();
        return this.#refused(unaware, node);
      }
      this.#rejection = this.#denials.get(tokens[0]);
    }
    this.#due = this.#free = 0;
  }

  /** Counts a 401 of each, and says whether a retry may yet reach another node. One or two endpoints may be balancers. */
  #mayHideOthers(strangers: Node[]): boolean {
    if (this.cluster.settings.endpoints.length > 2) return false;
    if (strangers.some(node => node.holdsWaits())) return this.#doubts-- > 0;
    return strangers.map(node => node.denials.isFinal()).includes(false);
  }

  #refused(error: VerdictError, node: Node): void {
    const now = performance.now();
    this.#refusal = error;
    node.refused();
    this.#due = now + pauseAfter(now - this.#began);
    const isRenewal = this.request.method === 'PUT' && this.request.path.startsWith(LEADERS_PATH); // which has little time left after an outage
    this.#free = Math.min(this.#free, isRenewal && !this.#shed ? this.#due : now + 1000 * (1 + Math.random()));
  }

  #answered({node, sent}: Attempt, answer: Response | VerdictError | undefined): void {
    this.request.answeredBy = node;
    node.denials.clear();
    if (sent > this.#firstSent && !this.#shed) { // one node was in trouble, and not the cluster
      this.pace.budget = Math.min(this.pace.budget + this.#paid + (this.#refusal ? RETRY_REWARD : 0), RETRY_BUDGET);
    }
    this.pace.topUp(performance.now());
    if (!this.request.wait) {
      this.pace.observe(performance.now() - sent);
      for (const other of this.#open) other.node.suspect ||= other.sent < sent; // it was overtaken
    }
    this.#finish(answer);
  }

  #finish(result: Response | VerdictError | undefined): void {
    this.#done = true;
    this.cluster.batches.leave(this.#begin);
    this.cluster.waits.leave(this.#begin);
    clearTimeout(this.#timer);
    this.limit.signal?.removeEventListener('abort', this.#step);
    // Attempts other than waits stay open, to count against a silent node. After "undecided" or "in progress" a wait's twin is about to end too,
    // and to cancel it would cost a balancer its connection to the node.
    if (this.request.wait && result && (result instanceof Error || result.status !== 202)) for (const attempt of this.#open) attempt.cancel();
    if (result instanceof Error) this.reject(result);
    else this.resolve(result);
  }
}
