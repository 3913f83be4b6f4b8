// The steps of `once`. docs/once.md gives the layout that all packages share.
import {createHash} from 'node:crypto';
import {hostname} from 'node:os';
import {isUint8Array} from 'node:util/types';

import type {CallOptions, Client, Data} from './client.js';
import type {Limit} from './cluster.js';
import {
  AbandonError, FailedError, FinalFailureError, InProgressError, InvalidError, MismatchError, NothingHappenedError, NotRecordedError,
  ReleasedError, UnavailableError, UndecidedError, VerdictError,
} from './errors.js';

const LINE = /^once\/2 (claim|result|failure|release) ([0-9a-f]{64}) ([1-9][0-9]{0,8})\n/;
const LAYOUT_1_LINE = /^once\/1 (?:claim ([0-9a-f]{64})|(result|failure))\n/;
/** So many undecided slots in a row end a name's log, in which a restore can leave gaps. */
const LOOKAHEAD = 16;
const MAX_NAME = 480;
const MAX_OWNER = 256;
const MAX_BODY = 65_000;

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
  client: Client, name: string, request: Buffer, action: Action, takeOver: number | undefined, limit: Limit, readMany: ReadMany,
): Promise<Outcome> {
  if (typeof name !== 'string' || !name || Buffer.byteLength(name) > MAX_NAME) {
    throw new InvalidError(`the name must be a string of 1 to ${MAX_NAME} bytes`);
  }
  if (takeOver !== undefined && !(Number.isSafeInteger(takeOver) && takeOver >= 1)) {
    throw new InvalidError('takeOver must be the fence of a run in progress, which is at least 1');
  }
  const log = new Log(client, name, createHash('sha256').update(request).digest('hex'), limit);
  await log.readToEnd(readMany);
  if (takeOver && takeOver > log.last.fence) throw new InvalidError(`"${name}" has no run ${takeOver} to take over`);
  while (!log.ended) {
    if (log.last.kind === 'claim' && log.last.fence !== takeOver) {
      log.advance(await log.wait().catch(error => {
        throw error instanceof UndecidedError || error instanceof UnavailableError ? log.inProgress(error) : error;
      }));
      continue;
    }
    // Without an action it can replay a result, but must not claim.
    if (typeof action !== 'function') throw new InvalidError('the action must be a function, which is given the fence');
    const owner = cut(`${hostname()} pid ${process.pid} at ${new Date().toISOString()}`, MAX_OWNER);
    if (await log.propose('claim', log.last.fence + 1, owner, log.timeLeft())) return run(log, action);
  }
  return outcomeOf(log.last, false);
}

/** Runs the action, whose claim has just won, and records its end. No error from here on may say that nothing has run. */
async function run(log: Log, action: Action): Promise<Outcome> {
  const {fence} = log.last;
  let result: Buffer | undefined;
  let declared: Error | undefined;
  try {
    result = resultOf(await action(fence));
  } catch (error) {
    if (error instanceof AbandonError) throw error;
    if (!(error instanceof FinalFailureError || error instanceof NothingHappenedError)) {
      throw new AbandonError('the action declared no failure, and may have taken effect', {cause: error});
    }
    declared = error;
  }
  const kind = !declared ? 'result' : declared instanceof FinalFailureError ? 'failure' : 'release';
  let recorded: boolean;
  try {
    recorded = await log.propose(kind, fence, declared ? cut(declared.message || declared.name, MAX_BODY) : result!);
    while (log.last.kind === 'claim') { // this run was superseded
      log.advance(await log.wait().catch(error => {
        throw log.inProgress(error);
      }));
    }
  } catch (error) {
    throw error instanceof InProgressError ? error : new NotRecordedError(fence, result, error);
  }
  // That a later run did nothing says nothing of this run.
  if (log.last.kind === 'release' && !recorded) throw new NotRecordedError(fence, result, undefined);
  return outcomeOf(log.last, recorded, recorded ? declared : undefined);
}

function outcomeOf({kind, fence, body}: Entry, ran: boolean, cause?: Error): Outcome {
  if (kind === 'failure') throw new FailedError(fence, body.toString(), cause);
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

/** The slots of a name, as far as one call has seen them. */
class Log {
  last: Entry = {kind: '', digest: '', fence: 0, body: Buffer.alloc(0)};
  #next = 0; // the number of the slot after the last record

  constructor(readonly client: Client, readonly name: string, readonly digest: string, readonly limit: Limit) {}

  get ended(): boolean {
    return this.last.kind === 'result' || this.last.kind === 'failure';
  }

  timeLeft(): CallOptions {
    return {timeout: this.limit.deadline - performance.now(), signal: this.limit.signal};
  }

  /** Finds the last record, past any gaps. */
  async readToEnd(readMany: ReadMany): Promise<void> {
    for (let number = 0; number < this.#next + LOOKAHEAD;) {
      const slots = Array.from({length: this.#next + LOOKAHEAD - number}, (_, i) => this.#slot(number + i));
      for (const answer of await readMany(slots)) {
        if (!(answer instanceof VerdictError)) this.advance(answer, number);
        else if (!(answer instanceof UndecidedError)) throw answer;
        if (this.ended) return;
        number++;
      }
    }
  }

  /** Takes in the decision of a slot. */
  advance(value: Buffer, number = this.#next): void {
    const entry = decode(value, number, this.last);
    if (!entry) {
      throw new InvalidError(`the slot "${this.#slot(number)}" holds no record of once, or one whose claim was lost; read it to see what was done`);
    }
    if (entry.digest !== this.digest) throw new MismatchError(`"${this.name}" was claimed for another request`);
    this.last = entry;
    this.#next = number + 1;
  }

  /** Offers a record for the next slot, takes in that slot's decision, and says whether the offer won. */
  async propose(kind: string, fence: number, body: Buffer, options?: CallOptions): Promise<boolean> {
    const line = Buffer.from(`once/2 ${kind} ${this.digest} ${fence}\n`);
    const {value, won} = await this.client.propose(this.#slot(this.#next), Buffer.concat([line, body]), options);
    this.advance(value);
    return won;
  }

  wait(): Promise<Buffer> {
    return this.client.wait(this.#slot(this.#next), this.timeLeft());
  }

  inProgress(cause: Error): InProgressError {
    return new InProgressError(this.last.fence, this.last.body.toString(), cause);
  }

  #slot(number: number): string {
    return `${this.name}/once/${number}`;
  }
}

/** A result that cannot be recorded is still no failure, so its run is abandoned. */
function resultOf(returned: unknown): Buffer {
  const data = returned ?? '';
  if (typeof data === 'string' ? /\p{Cs}/u.test(data) : !isUint8Array(data)) {
    throw new AbandonError('the action succeeded, but its result cannot be recorded; return a Uint8Array or valid text');
  }
  const result = Buffer.from(data as Data);
  if (result.length > MAX_BODY) throw new AbandonError('the action succeeded, but its result is too large to record');
  return result;
}

/** Returns as much of a text as fits in some bytes of UTF-8. */
function cut(text: string, size: number): Buffer {
  const bytes = Buffer.alloc(size);
  return bytes.subarray(0, bytes.write(text));
}
