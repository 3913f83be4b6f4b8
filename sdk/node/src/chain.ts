import type {BatchValue} from './batch.js';
import {type CallOptions, type Data, keyOf, limitOf, namedRequest, nameOf, proposalError, valueIn, valueOf} from './client.js';
import {type Cluster, holding, NOT_VERDICT} from './cluster.js';
import {BeyondHeadError, InvalidError, NotHeadError, UndecidedError, type VerdictError} from './errors.js';
import {drawKeys} from './keys.js';
import type {Request} from './node.js';

const FOLLOW_POLL = 2000;

/** A value, and its number in its chain. */
export interface Entry {
  number: number;
  value: Buffer;
}

type EntryJSON = BatchValue & {number: number};
type Answer = EntryJSON & {entries: EntryJSON[]; first: number};

const entryIn = (answer: EntryJSON): Entry => ({number: answer.number, value: valueIn(answer)});

/**
 * A sequence of values with gapless numbers from 1. The nodes do all the work.
 * Any call may throw InvalidError, DeniedError, ConflictError, RetiredError or UnavailableError.
 */
export class Chain {
  readonly #cluster: Cluster;

  /** Use `Client.chain`. */
  constructor(cluster: Cluster, readonly name: string) {
    this.#cluster = cluster;
    nameOf(name);
  }

  /**
   * Adds a value, and returns its number. The same key and value get that number again. By default each call draws its own key.
   * With `after`, it throws NotHeadError unless that is the head's number, or 0 for an empty chain. Also throws SealedError or OutcomeUnknownError.
   */
  async append(value: Data, options: CallOptions & {key?: string; after?: number} = {}): Promise<number> {
    const key = keyOf(options.key) || drawKeys(1)[0]!;
    const query: Record<string, number> = options.after === undefined ? {} : {after: options.after};
    const request = {...this.#request('POST', query, {'idempotency-key': key}), body: valueOf(value)};
    try {
      return (await this.#ask(request, options, 'number')).number;
    } catch (error) {
      const isFinal = error instanceof NotHeadError && !(error instanceof BeyondHeadError);
      throw proposalError(error as VerdictError, this.name, key, request.inDoubt > 0 && !isFinal);
    }
  }

  /** Returns the last entry. Throws UndecidedError if the chain is empty. */
  async head(options: CallOptions = {}): Promise<Entry> {
    return entryIn(await this.#ask(this.#request('GET', {}), options, 'number'));
  }

  /**
   * Returns some consecutive entries from a number on, or from the oldest that is kept. If there is none, it waits for up to `wait` ms.
   * Throws RetiredError if that entry is trimmed, and SealedError if it would wait for one that can never come.
   */
  async read(from = 0, options: CallOptions & {limit?: number; wait?: number} = {}): Promise<Entry[]> {
    const {limit = 1000, wait = 0} = options;
    return (await this.#ask({...this.#request('GET', {from, limit, wait: `${wait}ms`}), wait}, options, 'entries')).entries.map(entryIn);
  }

  /** Yields each entry from a number on, old and new, in order. It waits through outages, and throws UnavailableError on the signal. */
  async *follow(from = 0, options: {signal?: AbortSignal} = {}): AsyncGenerator<Entry, never> {
    for (;;) {
      for (const entry of await this.read(from, {...options, wait: FOLLOW_POLL, timeout: Infinity})) {
        from = entry.number + 1;
        yield entry;
      }
    }
  }

  /** Deletes the entries before a number for good, as an administrator, and returns the first number that is kept. Throws BeyondHeadError. */
  async trim(before: number, options: CallOptions = {}): Promise<number> {
    return (await this.#ask({...this.#request('DELETE', {before}), body: Buffer.alloc(0)}, options, 'first')).first;
  }

  #request(method: Request['method'], query: Record<string, number | string>, headers: Record<string, string> = {}): Request {
    return namedRequest(method, '/v1/chains/', this.name, query, headers);
  }

  async #ask(request: Request, options: CallOptions, field: keyof Answer): Promise<Answer> {
    const {deadline, signal} = limitOf(options);
    const response = await this.#cluster.ask(request, {deadline: deadline + (request.wait ?? 0), signal});
    if (!response) throw new UndecidedError(`the chain "${this.name}" is empty`);
    try {
      const answer = JSON.parse(holding(response, 'application/json').body.toString());
      if (field in answer) return answer;
    } catch (cause) {
      throw new InvalidError(NOT_VERDICT, {cause});
    }
    throw new InvalidError(NOT_VERDICT);
  }
}
