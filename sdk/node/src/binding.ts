// Chooses the one cluster whose answers a client takes. docs/clients.md gives the rule and its reasons.
import {InvalidError} from './errors.js';

// Times are in milliseconds.
const GRACE = 250; // for the other endpoints, once most agree
const SLOW_FAILURE = 1000; // one that takes this long is most likely some timer's, and counts as silence

/** Of the failures to connect, only a refusal is the endpoint's own. The others come from this machine, a router or a resolver. */
function wasNotReached(error: Error): boolean {
  const cause = (error.cause ?? error) as NodeJS.ErrnoException;
  return cause.code !== 'ECONNREFUSED' && (cause.syscall === 'connect' || cause.syscall === 'getaddrinfo' || cause instanceof AggregateError);
}

export class Binding {
  /** Empty until it is chosen. */
  cluster: string;
  /** Why no call may be made, if that is so. */
  trouble = '';
  /** By endpoint: the cluster that it named last, or '' if it has only failed. */
  readonly #named = new Map<string, string>();
  /** Those whose last failure was their own, and came at once. */
  readonly #refusing = new Set<string>();
  #due = Infinity;

  constructor(private readonly endpoints: readonly string[], private readonly pin: string) {
    if (typeof pin !== 'string' || !/^([0-9a-f]{32})?$/.test(pin)) {
      throw new InvalidError("a cluster's id is 32 hex digits in lower case; copy it from the cluster file");
    }
    this.cluster = pin;
  }

  leadsHome(endpoint: string): boolean {
    return this.cluster !== '' && this.#named.get(endpoint) === this.cluster;
  }

  noteFailure(endpoint: string, error: Error, took: number): void {
    if (!wasNotReached(error) && took < SLOW_FAILURE) this.#refusing.add(endpoint);
    else this.#refusing.delete(endpoint);
    this.note(endpoint, '');
  }

  /** Returns why the cluster that has been named cannot be chosen, if a silent endpoint is the reason. */
  doubt(): string {
    const cluster = !this.cluster && [...this.#named.values()].find(Boolean);
    if (!cluster) return '';
    const silent = this.endpoints.filter(e => !this.#named.has(e) || (!this.#named.get(e) && !this.#refusing.has(e)));
    const answered = this.endpoints.filter(e => this.#named.get(e) === cluster);
    if (!silent.length || 2 * answered.length > this.endpoints.length) return '';
    return `${silent[0]} is silent, and may lead to another cluster than ${cluster}; correct the endpoints, or name the right cluster in VERDICT_CLUSTER`;
  }

  /** Records the cluster that an endpoint has named, or with '' that it has failed to name one. */
  note(endpoint: string, cluster: string): void {
    if (this.#named.has(endpoint) && (!cluster || cluster === this.#named.get(endpoint))) return;
    if (!this.cluster && this.#named.get(endpoint) === '') { // an outage has ended, perhaps for the others too
      for (const [other, id] of this.#named) if (!id) this.#named.delete(other);
    }
    this.#named.set(endpoint, cluster);
    const named = [...this.#named].filter(([, id]) => id);
    if (!named.length) return;
    const delay = this.#named.size === this.endpoints.length ? 0 : 2 * named.length > this.endpoints.length ? GRACE : Infinity;
    this.#due = Math.min(this.#due, performance.now() + delay);
    this.trouble = this.#disagreement(named);
  }

  #disagreement(named: [string, string][]): string {
    const [who, expected] = this.cluster ? ['this client', this.cluster] : named[0]!;
    const others = named.filter(([, id]) => id !== expected);
    const confirmed = this.pin ? others.length < this.endpoints.length : this.cluster && 2 * (named.length - others.length) > this.endpoints.length;
    if (confirmed || !others[0]) return '';
    return `an endpoint leads to the wrong cluster: ${others[0][0]} belongs to cluster ${others[0][1]}, and ${who} to ${expected}; ` +
      'correct the endpoints, or name the right cluster in VERDICT_CLUSTER';
  }

  chooseIfDue(): void {
    if (!this.cluster && !this.trouble && performance.now() >= this.#due && !this.doubt()) {
      this.cluster = [...this.#named.values()].find(Boolean)!;
    }
  }
}
