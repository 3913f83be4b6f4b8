// The steps of `once`. docs/once.md gives the layout that all packages share.
import {createHash} from 'node:crypto';
import {hostname} from 'node:os';
import {setTimeout as sleep} from 'node:timers/promises';
import {isUint8Array} from 'node:util/types';

import type {Claims} from './claims.js';
import type {CallOptions, Client, Data} from './client.js';
import type {Cluster, Limit} from './cluster.js';
import {
  AbandonError, FailedError, FinalFailureError, InProgressError, InvalidError, MismatchError, NothingHappenedError, NotRecordedError,
  ReleasedError, ResultLostError, RetiredError, SealedError, UnavailableError, UndecidedError, UnfinishedError, VerdictError,
} from './errors.js';
import {drawKeys} from './keys.js';

const LINE = /^once\/2 (claim|result|failure|release|done) ([0-9a-f]{64}) ([1-9][0-9]{0,8})\n/;
const LAYOUT_1_LINE = /^once\/1 (?:claim ([0-9a-f]{64})|(result|failure))\n/;
const CLAIM_ENDING = / at (\S+)(?: for ([0-9]{1,9}) ms from (\S+))?$/;
/** So many undecided slots in a row end a name's log, in which a restore can leave gaps. */
const LOOKAHEAD = 16;
const MAX_NAME = 480;
const MAX_HOST = 128;
const MAX_BODY = 65_000;
const MIN_LEASE = 100;
const MAX_LEASE = 7 * 24 * 3600_000;
const RENEWALS_PER_LEASE = 3;

// A takeover lets a name go on whose owner has died; there is no gain to measure. It is never made unasked, since the owner
// may only be paused, and the action then runs twice. Ask for one only if the action heeds its fence
// (journal/doing-something-once.md).
export interface OnceOptions extends CallOptions {
  /** The fence of an InProgressError whose owner you take for dead. */
  takeOver?: number;
  /**
   * Takes over from an owner that has been silent for so many milliseconds, and renews this call's own claim while its action runs.
   * An action that blocks the event loop stops those renewals.
   */
  takeOverAfter?: number;
}

/** What `once` runs. `fence` is 1 for the first run, and one more for each further run. To return nothing is the empty result. */
export type Action = (fence: number) => Data | void | Promise<Data | void>;

/** The recorded result of `once`. It came from the run numbered `fence`, and `ran` says whether that was this call's. */
export interface Outcome {
  value: Buffer;
  fence: number;
  ran: boolean;
}

/** Reads a batch within the call's own limit. */
type ReadMany = (slots: string[]) => Promise<(Buffer | VerdictError)[]>;

export async function once(
  client: Client, cluster: Cluster, claims: Claims, name: string, request: Buffer, action: Action,
  {takeOver, takeOverAfter}: OnceOptions, limit: Limit, readMany: ReadMany,
): Promise<Outcome> {
  if (typeof name !== 'string' || !name || Buffer.byteLength(name) > MAX_NAME) {
    throw new InvalidError(`the name must be a string of 1 to ${MAX_NAME} bytes`);
  }
  if (takeOver !== undefined && !(Number.isSafeInteger(takeOver) && takeOver >= 1)) {
    throw new InvalidError('takeOver must be the fence of a run in progress, which is at least 1');
  }
  if (takeOverAfter !== undefined && !(typeof takeOverAfter === 'number' && takeOverAfter >= MIN_LEASE && takeOverAfter <= MAX_LEASE)) {
    throw new InvalidError('takeOverAfter must be a number of milliseconds, from 100 to those of 7 days');
  }
  const log = new Log(client, name, createHash('sha256').update(request).digest('hex'), limit, Math.round(takeOverAfter ?? 0));
  await log.readToEnd(readMany);
  if (takeOver && takeOver > log.last.fence) throw new InvalidError(`"${name}" has no run ${takeOver} to take over`);
  const won = await claim(log, claims, action, takeOver).catch(error => {
    throw error instanceof SealedError ? log.explainSeal(error) : error;
  });
  return won ? run(log, action, cluster) : outcomeOf(log.last, false);
}

/** Goes on until this call has won a claim, which it says, or another has recorded a result or a failure. */
async function claim(log: Log, claims: Claims, action: Action, takeOver: number | undefined): Promise<boolean> {
  while (!log.ended) {
    const mustWait = log.sealing || (log.last.kind === 'claim' && log.last.fence !== takeOver);
    if (mustWait && await log.awaitUnlessOverdue()) continue;
    // Without an action it can replay a result, but must not claim.
    if (typeof action !== 'function') throw new InvalidError('the action must be a function, which is given the fence');
    if (await log.claim(claims)) return true;
  }
  return false;
}

function isGone(error: unknown): boolean {
  return error instanceof SealedError || error instanceof RetiredError;
}

/** Runs the action, whose claim has just won, and records its end. No error from here on may say that nothing has run. */
async function run(log: Log, action: Action, cluster: Cluster): Promise<Outcome> {
  const {fence} = log.last;
  let ending: Ending;
  let declared: Error | undefined;
  const stopRenewing = log.keepClaim();
  try {
    ending = endingWith(await action(fence));
  } catch (error) {
    if (!(error instanceof FinalFailureError || error instanceof NothingHappenedError)) {
      await stopRenewing();
      const isOwn = error instanceof AbandonError && !(error instanceof ResultLostError); // which tells of another name
      throw isOwn ? error : new AbandonError('the action declared no failure, and may have taken effect', {cause: error});
    }
    declared = error;
    ending = {kind: error instanceof FinalFailureError ? 'failure' : 'release', body: reasonOf(error)};
  }
  const {kind, body, result} = ending;
  let recorded: boolean;
  try {
    const end = log.endOf(kind, body);
    recorded = await cluster.carrying(end).ends.inTurn(end.length, log.lease / RENEWALS_PER_LEASE, log.renewedAt, async () => {
      await stopRenewing();
      return log.recordEnd(end);
    });
    while (log.last.kind === 'claim') { // this run was superseded
      log.advance(await log.wait().catch(error => {
        throw isGone(error) ? error : log.inProgress(error);
      }));
    }
  } catch (error) {
    await stopRenewing();
    throw error instanceof InProgressError ? error : new NotRecordedError(fence, result, error);
  }
  // That a later run did nothing says nothing of this run.
  if (log.last.kind === 'release' && !recorded) throw new NotRecordedError(fence, result, undefined);
  return outcomeOf(log.last, recorded, recorded ? declared : undefined);
}

function outcomeOf({kind, fence, body}: Entry, ran: boolean, cause?: Error): Outcome {
  if (kind === 'failure') throw new FailedError(fence, body.toString(), cause);
  if (kind === 'done') throw new ResultLostError(fence, body.toString());
  if (kind === 'release') throw new ReleasedError(fence, body.toString(), cause);
  return {value: body, fence, ran};
}

/** The record in one slot. */
interface Entry {
  kind: string;
  digest: string;
  fence: number;
  body: Buffer;
  layout1?: boolean;
}

function decode(value: Buffer, number: number, previous: Entry): Entry | undefined {
  const end = value.indexOf('\n') + 1;
  const line = value.toString('latin1', 0, end);
  const body = value.subarray(end);
  const words = LINE.exec(line);
  if (words) return {kind: words[1]!, digest: words[2]!, fence: Number(words[3]), body};
  const [, digest, kind] = LAYOUT_1_LINE.exec(line) ?? [];
  if (digest) return {kind: 'claim', digest, fence: number + 1, body, layout1: true};
  // In layout 1 only a claim names its request.
  return kind && previous.layout1 ? {kind, digest: previous.digest, fence: number, body, layout1: true} : undefined;
}

/** Returns how long ago a claim was sent, and the silence that its owner has asked others to allow it. Each is 0 if it does not say. */
function timesOf({body}: Entry): {silence: number; lease: number} {
  const [, claimed, lease, sent] = CLAIM_ENDING.exec(body.toString()) ?? [];
  const time = sent ?? claimed;
  return {silence: time?.endsWith('Z') ? Math.max(Date.now() - Date.parse(time), 0) || 0 : 0, lease: Number(lease ?? 0)};
}

/** The slots of a name, as far as one call has seen them. */
class Log {
  last: Entry = {kind: '', digest: '', fence: 0, body: Buffer.alloc(0)};
  #next = 0; // the number of the slot after the last record
  /** Some slot of the name is sealed, so no run may begin. */
  sealing = false;
  #silentSince = 0; // when the last record was sent, as far as this call can tell
  #released = 0; // each run up to this one is known to have done nothing
  #doubted = ''; // who claimed the run after that, if its claim has been seen
  #owner = ''; // who sent this call's latest claim, and when
  #endKey = '';
  renewedAt = 0; // when the latest claim that was answered was sent
  #claimSent = 0; // when that claim, or its latest renewal, was sent
  #claimKey = '';
  #derivedKeys = 0;

  constructor(readonly client: Client, readonly name: string, readonly digest: string, readonly limit: Limit, readonly lease: number) {}

  get ended(): boolean {
    return ['result', 'failure', 'done'].includes(this.last.kind);
  }

  timeLeft(until = Infinity): CallOptions {
    return {timeout: Math.min(this.limit.deadline, until) - performance.now(), signal: this.limit.signal};
  }

  /** Finds the last record, past any gaps. */
  async readToEnd(readMany: ReadMany): Promise<void> {
    for (let number = 0; number < this.#next + LOOKAHEAD;) {
      const slots = Array.from({length: this.#next + LOOKAHEAD - number}, (_, i) => this.#slot(number + i));
      for (const answer of await readMany(slots)) {
        if (!(answer instanceof VerdictError)) this.advance(answer, number);
        else if (answer instanceof SealedError) this.sealing = true;
        else if (!(answer instanceof UndecidedError)) throw answer;
        if (this.ended) return;
        number++;
      }
    }
    // Later records are timed by their arrival, which needs no other clock.
    this.#silentSince = performance.now() - timesOf(this.last).silence;
  }

  /** Takes in the decision of a slot. */
  advance(value: Buffer, number = this.#next): void {
    const entry = decode(value, number, this.last);
    if (!entry) {
      throw new InvalidError(`the slot "${this.#slot(number)}" holds no record of once, or one whose claim was lost; read it to see what was done`);
    }
    if (entry.digest !== this.digest) throw new MismatchError(`"${this.name}" was claimed for another request`);
    if (entry.fence === this.#released + 1 && entry.kind === 'release') [this.#released, this.#doubted] = [entry.fence, ''];
    else if (entry.fence === this.#released + 1 && entry.kind === 'claim') this.#doubted = entry.body.toString();
    this.last = entry;
    this.#next = number + 1;
    this.#silentSince = performance.now();
  }

  /** SealedError says that nothing has happened, so every run must have recorded that. */
  explainSeal(error: SealedError): VerdictError {
    if (this.last.kind === 'claim') return new UnfinishedError(this.last.fence, this.last.body.toString());
    // A run may have been taken over, or a restore may have lost its end.
    return this.#released < this.last.fence ? new UnfinishedError(this.#released + 1, this.#doubted || 'an unknown owner') : error;
  }

  /** Offers the next run's claim for the next slot, takes in that slot's decision, and says whether the offer won. */
  async claim(claims: Claims): Promise<boolean> {
    const now = new Date().toISOString();
    this.#owner = `${cut(hostname(), MAX_HOST)} pid ${process.pid} at ${now}`;
    const [key, fence, slot] = [this.#claimKey = drawKeys(1)[0]!, this.last.fence + 1, this.#slot(this.#next)];
    const claim = this.#claimToSend(fence, now);
    const release = `${this.#line('release', fence)}its caller left before the action began`;
    const {value, won} = await (this.last.kind === 'claim'
      ? this.client.propose(slot, claim, {...this.timeLeft(), key})
      : claims.propose(this.client, {slot, next: this.#slot(this.#next + 1), claim, key, release}, this.timeLeft()));
    this.advance(value);
    return won;
  }

  /** To draw a key takes a descriptor, and the action may have left none. */
  #ownersKey(): string {
    try {
      return drawKeys(1)[0]!;
    } catch {
      return `${this.#claimKey}-${++this.#derivedKeys}`;
    }
  }

  #claimToSend(fence: number, now: string): string {
    const lease = this.lease ? ` for ${this.lease} ms from ${now}` : '';
    this.#claimSent = performance.now();
    return this.#line('claim', fence) + this.#owner + lease;
  }

  /** Renews the call's claim, if it has a lease. Returns what stops that. */
  keepClaim(): () => Promise<void> {
    if (!this.lease) return async () => {};
    this.renewedAt = this.#claimSent;
    const running = new AbortController();
    const renewing = this.#renew(running.signal);
    return () => {
      running.abort();
      return renewing;
    };
  }

  /** Moves past the run's own renewals and no further, so its end is never offered to a slot of its successor. */
  async #renew(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      try {
        await sleep(Math.max(this.#claimSent + this.lease / RENEWALS_PER_LEASE - performance.now(), 0), undefined, {signal, ref: false});
        const renewal = this.#claimToSend(this.last.fence, new Date().toISOString());
        if (!this.#isRenewal((await this.client.propose(this.#slot(this.#next), renewal, {signal, key: this.#ownersKey()})).value)) return;
        this.#next++;
        this.renewedAt = this.#claimSent;
      } catch (error) {
        if (isGone(error)) return;
      }
    }
  }

  #isRenewal(value: Buffer): boolean {
    const line = this.#line('claim', this.last.fence);
    return value.toString('latin1', 0, line.length) === line;
  }

  endOf(kind: string, body: Buffer): Buffer {
    return Buffer.concat([Buffer.from(this.#line(kind, this.last.fence)), body]);
  }

  /** Offers the end of this call's run for the slot after its last renewal, takes in that slot's decision, and says whether the offer won. */
  async recordEnd(end: Buffer): Promise<boolean> {
    for (;; this.#next++) {
      const {value, won} = await this.client.propose(this.#slot(this.#next), end, {key: this.#endKey ||= this.#ownersKey()});
      if (this.#isRenewal(value)) continue; // one may have won unanswered
      this.advance(value);
      return won;
    }
  }

  /** Takes in the next slot's decision. Says false if this call may take over before that comes. */
  async awaitUnlessOverdue(): Promise<boolean> {
    const due = this.lease && !this.sealing ? this.#silentSince + Math.max(this.lease, timesOf(this.last).lease) : Infinity;
    try {
      this.advance(await this.wait(due));
      return true;
    } catch (cause) {
      if (!(cause instanceof UndecidedError || cause instanceof UnavailableError)) throw cause;
      if (due <= Math.min(performance.now(), this.limit.deadline)) return false;
      throw this.last.kind === 'claim' ? this.inProgress(cause) : new UnavailableError(`only some slots of "${this.name}" are sealed as yet`, {cause});
    }
  }

  wait(until = Infinity): Promise<Buffer> {
    return this.client.wait(this.#slot(this.#next), this.timeLeft(until));
  }

  #line(kind: string, fence: number): string {
    return `once/2 ${kind} ${this.digest} ${fence}\n`;
  }

  inProgress(cause: Error): InProgressError {
    return new InProgressError(this.last.fence, this.last.body.toString(), cause);
  }

  #slot(number: number): string {
    return `${this.name}/once/${number}`;
  }
}

/** The record of how a run has ended, and the action's result if that is bytes or text. */
interface Ending {
  kind: string;
  body: Buffer;
  result?: Buffer;
}

/** A result that cannot be recorded is no failure, and yet the action must not run again. */
function endingWith(returned: unknown): Ending {
  const data = returned ?? '';
  if (typeof data === 'string' ? /\p{Cs}/u.test(data) : !isUint8Array(data)) {
    return {kind: 'done', body: Buffer.from(`its ${typeof data} cannot be recorded; return a Uint8Array or valid text`)};
  }
  const result = Buffer.from(data as Data);
  if (result.length > MAX_BODY) return {kind: 'done', body: Buffer.from(`it is too large to record, with ${result.length} bytes`), result};
  return {kind: 'result', body: result, result};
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
