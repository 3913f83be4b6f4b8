// Elections. The nodes have the rules, and a holder only keeps time.
import {setTimeout as sleep} from 'node:timers/promises';

import {type CallOptions, limitOf, namedRequest, nameOf} from './client.js';
import {type Cluster, DeposedError, holding, LEADERS_PATH, type Limit, NOT_VERDICT} from './cluster.js';
import {InvalidError, UnavailableError} from './errors.js';
import {drawKeys} from './keys.js';
import type {Request} from './node.js';
import type {Runs} from './once.js';
import {leaseTime} from './terms.js';

const POLL = 2000;
// These are shares of the lease, from when the last answered request was sent.
const LATEST_WIN = 0.4;
const HELD_FOR = 0.8;
const RECOVERY = 3000;
const LEAST_GAP = 200;

/** The gap between renewals and the recovery after an outage share a fifth of the lease, so that a term outlasts an outage of three fifths. */
function renewalGap(lease: number): number {
  return Math.max(lease / 5 - RECOVERY, lease / 20, LEAST_GAP);
}

/** How an election stands. `term` is 0 before the first, and `held` is false once its holder has resigned or fallen silent. */
export interface Leader {
  term: number;
  held: boolean;
  holder: string;
}

async function ask(
  cluster: Cluster, method: Request['method'], name: string, query: Record<string, string | number>, limit: Limit,
): Promise<Leader & {token?: string}> {
  // Without a key HAProxy would give a renewal a connection of its own.
  const request = namedRequest(method, LEADERS_PATH, name, query, method === 'PUT' ? {'idempotency-key': `${query.token}`} : {});
  const response = await cluster.ask({...request, body: method === 'GET' ? undefined : Buffer.alloc(0), wait: query.wait ? POLL : 0}, limit);
  try {
    const said = JSON.parse(holding(response, 'application/json').body.toString());
    if ('held' in said) return said;
  } catch (cause) {
    throw new InvalidError(NOT_VERDICT, {cause});
  }
  throw new InvalidError(NOT_VERDICT);
}

/** Gives its terms to one holder after another. Any call may throw InvalidError, DeniedError, ConflictError, RetiredError or UnavailableError. */
export class Election {
  readonly #runs: Runs;

  /** Use `Client.election`. */
  constructor(runs: Runs, readonly name: string) {
    this.#runs = runs;
    nameOf(name);
  }

  /** Returns the latest term. */
  async leader(options: CallOptions = {}): Promise<Leader> {
    return ask(this.#runs.cluster, 'GET', this.name, {}, limitOf(options));
  }

  async #awaitChange({term, held}: Leader, limit: Limit): Promise<Leader> {
    for (;;) {
      const found = await ask(this.#runs.cluster, 'GET', this.name, {wait: `${POLL}ms`, term, held: `${held}`}, limit);
      if (found.term !== term || found.held !== held) return found;
    }
  }

  /**
   * Yields how the election stands, at once and after each change. It may pass over a short term, and waits through outages.
   * It throws UnavailableError on the signal, or SealedError.
   */
  async *observe(options: {signal?: AbortSignal} = {}): AsyncGenerator<Leader, never> {
    for (let known = {term: 0, held: true, holder: ''}; ; yield {...known}) { // which no election has
      known = await this.#awaitChange(known, {deadline: Infinity, signal: options.signal});
    }
  }

  /**
   * Waits to win a term, through outages too, and by default for ever. Throws UnavailableError at the timeout or the signal, or SealedError.
   * `holder` is for observers, such as an address. `lease` is how long rivals wait if this client falls silent: 10,000 ms by default, and at least 1,000.
   */
  async campaign(holder: string, options: CallOptions & {lease?: number} = {}): Promise<Term> {
    const [limit, {cluster, heartbeat}, {lease = 10_000}] = [limitOf(options, Infinity), this.#runs, options];
    if (typeof holder !== 'string' || /\p{Cs}/u.test(holder) || !(typeof lease === 'number' && lease >= 1000 && lease <= 7 * 24 * 3600_000)) {
      throw new InvalidError('give the holder as text, and the lease as a number of milliseconds, from 1,000 to those of 7 days');
    }
    for (let token = drawKeys(1)[0]!; ;) { // which is kept until it is spent, since a late copy of any of its requests may win
      const sent = leaseTime();
      try {
        heartbeat.cluster.tend();
        const bid = (): ReturnType<typeof ask> => ask(cluster, 'POST', this.name, {holder, lease: `${Math.round(lease)}ms`, token}, limit);
        let known = await bid();
        if (known.token && leaseTime() < sent + LATEST_WIN * lease) return new Term(this.#runs, this.name, known.term, token, lease, sent);
        // The lease counts from when a request was sent. If it has run out, only a repeated campaign shows that no rival has won. Renewals go on meanwhile.
        while (known.token) {
          const ending = new AbortController();
          const term = new Term(this.#runs, this.name, known.term, token, lease, leaseTime(), ending);
          known = await bid().catch(error => (ending.abort(), Promise.reject(error)));
          if (known.token && term.held) return term;
          ending.abort();
        }
        if (known.held) await this.#awaitChange(known, limit);
      } catch (cause) {
        if (cause instanceof DeposedError) token = drawKeys(1)[0]!; // it has won a term, which has ended before the answer came
        else throw cause instanceof UnavailableError ? new UnavailableError(`no term was won: ${cause.message}`, {cause}) : cause;
      }
    }
  }
}

/**
 * A term that this client has won, and renews on the event loop. It keeps the process alive.
 * Pass `number` to whatever the leader changes, and have that refuse a lower one than it has seen: a process can be paused between a check and a write.
 */
export class Term {
  readonly #ending: AbortController;
  /** Aborts when the term is over: on `resign` or `close`, or a fifth of the lease before a rival may take over. */
  readonly signal: AbortSignal;
  readonly #resign: (limit: Limit) => Promise<Leader>;
  #until = Infinity;

  /** Use `Election.campaign`. */
  constructor(runs: Runs, name: string, readonly number: number, token: string, lease: number, sent: number, ending = new AbortController()) {
    [this.#ending, this.signal] = [ending, ending.signal];
    this.#resign = limit => ask(runs.cluster, 'DELETE', name, {token}, limit);
    runs.terms.add(this.#ending, () => this.held);
    void this.#keep(limit => ask(runs.heartbeat.cluster, 'PUT', name, {token}, limit), lease, sent)
      .catch(error => this.#ending.abort(error)).finally(() => runs.terms.delete(this.#ending));
  }

  async #keep(renew: (limit: Limit) => Promise<Leader>, lease: number, sent: number): Promise<void> {
    while (this.held) {
      this.#until = sent + HELD_FOR * lease;
      await sleep(Math.max(sent + renewalGap(lease) - leaseTime(), 0), undefined, {signal: this.signal});
      sent = leaseTime();
      if (this.held) await renew({deadline: performance.now() + this.#until - sent, signal: this.signal});
    }
  }

  /** Whether the term lasts. This reads the clock, so it is also right just after a pause or a suspension. */
  get held(): boolean {
    if (leaseTime() >= this.#until) this.#ending.abort(new UnavailableError('the term was not renewed in time'));
    return !this.signal.aborted;
  }

  /** Ends the term, and lets a rival win at once. So stop the leader's work first. If it throws, rivals wait for the lease. */
  async resign(options: CallOptions = {}): Promise<void> {
    this.#ending.abort();
    await this.#resign(limitOf(options));
  }
}
