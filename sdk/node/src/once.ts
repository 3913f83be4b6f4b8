// One call of `once`. The nodes have the rules: a call begins a run, is told whether to act, and ends the run.
import {createHash} from 'node:crypto';
import {hostname} from 'node:os';
import {isUint8Array} from 'node:util/types';

import {Claims, mayPassLater} from './claims.js';
import {type CallOptions, type Data, namedRequest, nameOf} from './client.js';
import {Cluster, holding, type Limit, NOT_VERDICT, ONCE_PATH} from './cluster.js';
import {Ends} from './ends.js';
import {
  AbandonError, ConflictError, DeniedError, FailedError, FinalFailureError, InProgressError, InvalidError, NothingHappenedError, NotRecordedError,
  OutcomeUnknownError, ReleasedError, ResultLostError, UnavailableError, UnfinishedError,
} from './errors.js';
import {Heartbeat} from './heartbeat.js';
import {drawKeys} from './keys.js';
import type {Request, Response} from './node.js';
import {Terms} from './terms.js';

const MAX_NAME = 480;
export const MAX_BODY = 65_000;
// Times are in milliseconds.
const MIN_LEASE = 100;
const MAX_LEASE = 7 * 24 * 3600_000;
const LONG_POLL = 5000;
const FINAL = ['succeeded', 'failed', 'result lost'];

// A takeover lets a name go on whose owner has died; there is no gain to measure. It is never made unasked, since the owner
// may only be paused, and the action then runs twice. Ask for one only if the action heeds its fence
// (journal/doing-something-once.md).
export interface OnceOptions extends CallOptions {
  /** The fence of an InProgressError whose owner you take for dead. */
  takeOver?: number;
  /**
   * Takes over from an owner that has been silent for so many milliseconds, and has the client's heartbeat keep this call's own claim.
   * An action that blocks the event loop stops the heartbeat.
   */
  takeOverAfter?: number;
  /** If false, a call that finds a run in progress throws InProgressError at once. */
  wait?: boolean;
}

/** What `once` runs. `fence` is 1 for the first run, and one more for each further run. To return nothing is the empty result. */
export type Action = (fence: number) => Data | void | Promise<Data | void>;

/** The recorded result of `once`. It came from the run numbered `fence`, and `ran` says whether that was this call's. */
export interface Outcome {
  value: Buffer;
  fence: number;
  ran: boolean;
}

/**
 * What a client's calls of `once` share. Ends and the heartbeat each have connections of their own,
 * since under a rate limit a node stops reading those that carry other calls.
 */
export class Runs {
  readonly ends: Ends;
  readonly heartbeat: Heartbeat;
  readonly claims: Claims;
  /** The terms of elections that the client holds. */
  readonly terms = new Terms();

  constructor(readonly cluster: Cluster) {
    this.ends = new Ends(new Cluster(cluster.settings));
    this.heartbeat = new Heartbeat(new Cluster(cluster.settings));
    this.claims = new Claims(this.ends.cluster);
  }

  close(): Promise<void> {
    return this.claims.close(() => {
      [this, this.ends, this.heartbeat].forEach(each => each.cluster.close());
      this.terms.abort(new UnavailableError('the client is closed'));
    });
  }
}

/** What a node says of a name. */
interface Answer {
  state: string;
  fence: number;
  /** The result or the message. */
  body: Buffer;
  owner?: string;
  overdue?: boolean;
  run?: string;
}

function answerIn(response: Response | undefined): Answer {
  if (!response) return {state: 'undecided', fence: 0, body: Buffer.alloc(0)};
  try {
    const said = JSON.parse(holding(response, 'application/json').body.toString());
    const body = said.value_base64 === undefined ? Buffer.from(said.value ?? said.message ?? '') : Buffer.from(said.value_base64, 'base64');
    if (['claimed', 'in progress', 'released', 'unfinished', ...FINAL].includes(said.state)) return {...said, body};
  } catch (cause) {
    throw new InvalidError(NOT_VERDICT, {cause});
  }
  throw new InvalidError(NOT_VERDICT);
}

function outcomeOf({state, fence, body, owner = ''}: Answer, ran: boolean, declared?: Error): Outcome {
  if (state === 'failed') throw new FailedError(fence, body.toString(), declared);
  if (state === 'result lost') throw new ResultLostError(fence, body.toString());
  if (state === 'released') throw new ReleasedError(fence, body.toString(), declared);
  if (state !== 'succeeded') throw new UnfinishedError(fence, owner);
  return {value: body, fence, ran};
}

export class Once {
  readonly #fingerprint: string;
  readonly #lease: number;
  #token = '';
  #heartbeat: {name: string; letGo: () => void} | undefined;
  /** Begins that may have claimed the name for an action that has not begun. */
  #doubts = 0;

  constructor(
    private readonly runs: Runs, private readonly name: string, request: Buffer, private readonly action: Action,
    private readonly options: OnceOptions, private readonly limit: Limit,
  ) {
    const {takeOver, takeOverAfter} = options;
    if (typeof name !== 'string' || !name || Buffer.byteLength(name) > MAX_NAME) {
      throw new InvalidError(`the name must be a string of 1 to ${MAX_NAME} bytes`);
    }
    nameOf(name);
    if (takeOver !== undefined && !(Number.isSafeInteger(takeOver) && takeOver >= 1)) {
      throw new InvalidError('takeOver must be the fence of a run in progress, which is at least 1');
    }
    if (takeOverAfter !== undefined && !(typeof takeOverAfter === 'number' && takeOverAfter >= MIN_LEASE && takeOverAfter <= MAX_LEASE)) {
      throw new InvalidError('takeOverAfter must be a number of milliseconds, from 100 to those of 7 days');
    }
    this.#fingerprint = createHash('sha256').update(request).digest('hex');
    this.#lease = Math.round(takeOverAfter ?? 0);
  }

  async outcome(): Promise<Outcome> {
    try {
      const answer = await this.#claim();
      return answer.state === 'claimed' ? await this.#run(answer) : outcomeOf(answer, false);
    } finally {
      this.#heartbeat?.letGo();
    }
  }

  /** Returns this call's own claim, or another state in which no run is open. */
  async #claim(): Promise<Answer> {
    const {takeOver = 0} = this.options;
    try {
      let answer = typeof this.action === 'function' ? answerIn(undefined) : await this.#look(0, 0);
      for (;; answer = await this.#awaitNews(answer, this.#lease)) {
        // A begin that was not answered may have won since, and only another tells.
        const mayClaim = answer.state === 'in progress' && (this.#doubts || answer.fence === takeOver || (this.#lease && answer.overdue));
        if (mayClaim || answer.state === 'undecided' || answer.state === 'released') answer = await this.#begin();
        if (answer.state !== 'in progress') return answer;
      }
    } catch (error) {
      // If one copy of a begin is invalid, so are all.
      if (this.#doubts && !(error instanceof InvalidError)) this.runs.claims.owe(this.#request('DELETE', {token: this.#token, fingerprint: this.#fingerprint}));
      const isUnanswered = error instanceof UnavailableError || error instanceof DeniedError;
      throw this.#doubts && isUnanswered ? new OutcomeUnknownError(`${this.name}/once/`, '', error) : error;
    }
  }

  async #begin(): Promise<Answer> {
    // Without an action it can replay a result, but must not claim.
    if (typeof this.action !== 'function') throw new InvalidError('the action must be a function, which is given the fence');
    const {cluster, claims, ends, heartbeat} = this.runs;
    if (claims.owesMuch) await this.#look(0, 0);
    this.#token ||= drawKeys(1)[0]!;
    if (this.#lease) this.#heartbeat ??= heartbeat.hold(this.#lease); // before the claim, which may be old by the time it is answered
    const lease = this.#lease ? `${this.#lease}ms` : undefined;
    const begin = this.#request('POST', {
      token: this.#token, fingerprint: this.#fingerprint, owner: `process ${process.pid} on ${hostname().replace(/\p{C}/gu, '')}`,
      take_over: this.options.takeOver, take_over_after: lease, lease, heartbeat: this.#heartbeat?.name,
    });
    const settle = claims.open();
    try {
      ends.cluster.tend(); // the action may leave no free descriptor
      const answer = answerIn(await cluster.ask(begin, this.limit));
      if (answer.state !== 'claimed') begin.inDoubt--;
      else if (claims.isClosing) throw new UnavailableError('the client is closed'); // and could record no result
      return answer;
    } finally {
      this.#doubts += begin.inDoubt;
      setImmediate(settle); // by when a withdrawal has taken its place
    }
  }

  async #look(wait: number, silence: number): Promise<Answer> {
    const query = {fingerprint: this.#fingerprint, wait: wait ? `${wait}ms` : undefined, take_over_after: silence ? `${silence}ms` : undefined};
    return answerIn(await this.runs.cluster.ask({...this.#request('GET', query), wait}, this.limit));
  }

  /** This only looks, so no request that a node still holds can claim the name after the caller has left. */
  async #awaitNews({fence, owner = ''}: Answer, silence: number): Promise<Answer> {
    if (this.options.wait === false) throw new InProgressError(fence, owner);
    return this.#look(LONG_POLL, silence).catch(error => {
      throw error instanceof UnavailableError ? new InProgressError(fence, owner, error) : error;
    });
  }

  /** Runs the action, whose claim has just won, and records its end. No error from here on may say that nothing has run. */
  async #run({fence, run}: Answer): Promise<Outcome> {
    const {as, body, result, declared} = await act(this.action, fence);
    // Without a key HAProxy would give it a connection of its own.
    const offer = () => ({...this.#request('PUT', {run, as}, {'content-type': 'application/octet-stream', 'idempotency-key': this.#token}), body});
    const end = offer();
    let answer: Answer | undefined;
    let isRecorded: boolean;
    try {
      const settle = this.runs.claims.hold();
      const response = await this.runs.ends.send(end).finally(() => setImmediate(settle)); // by when it is a debt, if it has failed
      [answer, isRecorded] = [answerIn(response), response?.status === 201];
      while (answer.state === 'in progress') { // this run was superseded
        answer = await this.#awaitNews(answer, 0);
        if (answer.state !== 'in progress' && answer.fence !== fence) break;
        // If the takeover has been withdrawn since, this end can still be recorded.
        const again = await this.runs.cluster.ask(offer(), this.limit).catch(() => undefined);
        if (again?.status === 201) [answer, isRecorded] = [answerIn(again), true];
      }
    } catch (error) {
      if (!answer && mayPassLater(error)) {
        this.runs.claims.owe(end, this.#heartbeat?.letGo);
        this.#heartbeat = undefined;
      }
      if (answer && (error instanceof DeniedError || error instanceof ConflictError)) throw new InProgressError(answer.fence, answer.owner ?? '', error);
      throw error instanceof InProgressError ? error : new NotRecordedError(fence, result, error);
    }
    if (isRecorded) return outcomeOf({...answer, body}, true, declared);
    // That a later run did nothing says nothing of this run.
    if (!FINAL.includes(answer.state)) throw new NotRecordedError(fence, result, undefined);
    return outcomeOf(answer, false);
  }

  #request(method: Request['method'], query: Record<string, string | number | undefined>, headers?: Record<string, string>): Request {
    return {...namedRequest(method, ONCE_PATH, this.name, query, headers), body: method === 'GET' ? undefined : Buffer.alloc(0)};
  }
}

async function act(action: Action, fence: number): Promise<Ending> {
  try {
    return endingWith(await action(fence));
  } catch (error) {
    if (error instanceof FinalFailureError || error instanceof NothingHappenedError) {
      return {as: error instanceof FinalFailureError ? 'failure' : 'release', body: reasonOf(error), declared: error};
    }
    const isOwn = error instanceof AbandonError && !(error instanceof ResultLostError); // which tells of another name
    throw isOwn ? error : new AbandonError('the action declared no failure, and may have taken effect', {cause: error});
  }
}

/** How a run has ended, and the action's result if that is bytes or text. */
interface Ending {
  as: string;
  body: Buffer;
  result?: Buffer;
  declared?: Error;
}

/** A result that cannot be recorded is no failure, and yet the action must not run again. */
function endingWith(returned: unknown): Ending {
  const data = returned ?? '';
  if (typeof data === 'string' ? /\p{Cs}/u.test(data) : !isUint8Array(data)) {
    return {as: 'lost', body: Buffer.from(`its ${typeof data} cannot be recorded; return a Uint8Array or valid text`)};
  }
  const result = Buffer.from(data as Data);
  if (result.length > MAX_BODY) return {as: 'lost', body: Buffer.from(`it is too large to record, with ${result.length} bytes`), result};
  return {as: 'result', body: result, result};
}

/** A declaration counts even if it cannot be printed. */
function reasonOf(declared: Error): Buffer {
  try {
    return cut(String(declared.message || declared.name), MAX_BODY);
  } catch {
    return Buffer.from('no reason was given');
  }
}

/** Returns as much of a text as fits in some bytes of UTF-8. */
function cut(text: string, size: number): Buffer {
  const bytes = Buffer.alloc(size);
  return bytes.subarray(0, bytes.write(text));
}
