// Chooses the one cluster whose answers a client takes. docs/clients.md gives the rule and its reasons.
import {InvalidError} from './errors.js';

// Times are in milliseconds.
const GRACE = 250; // for the other endpoints, once most agree
const PATIENCE = 3000; // after the first answer; an endpoint that is silent for longer is out of reach

export class Binding {
  /** Empty until it is chosen. */
  cluster: string;
  /** Why no call may be made, if that is so. */
  trouble = '';
  /** By endpoint: the cluster that it named last, or '' if it has only failed. */
  readonly #named = new Map<string, string>();
  #due = Infinity;

  constructor(private readonly endpoints: number, private readonly pin: string) {
    if (typeof pin !== 'string' || !/^([0-9a-f]{32})?$/.test(pin)) {
      throw new InvalidError("a cluster's id is 32 hex digits in lower case; copy it from the cluster file");
    }
    this.cluster = pin;
  }

  leadsHome(endpoint: string): boolean {
    return this.cluster !== '' && this.#named.get(endpoint) === this.cluster;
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
    const delay = this.#named.size === this.endpoints ? 0 : 2 * named.length > this.endpoints ? GRACE : PATIENCE;
    this.#due = Math.min(this.#due, performance.now() + delay);
    this.trouble = this.#disagreement(named);
  }

  #disagreement(named: [string, string][]): string {
    const [who, expected] = this.cluster ? ['this client', this.cluster] : named[0]!;
    const others = named.filter(([, id]) => id !== expected);
    const confirmed = this.pin ? others.length < this.endpoints : this.cluster && 2 * (named.length - others.length) > this.endpoints;
    if (confirmed || !others[0]) return '';
    return `an endpoint leads to the wrong cluster: ${others[0][0]} belongs to cluster ${others[0][1]}, and ${who} to ${expected}; ` +
      'correct the endpoints, or name the right cluster in VERDICT_CLUSTER';
  }

  chooseIfDue(): void {
    if (!this.cluster && !this.trouble && performance.now() >= this.#due) this.cluster = [...this.#named.values()].find(Boolean)!;
  }
}
