// The steps of `once`. docs/once.md gives the layout that all packages share.
import {createHash} from 'node:crypto';
import {hostname} from 'node:os';
import {isUint8Array} from 'node:util/types';

import type {Client, Data} from './client.js';
import type {Limit} from './cluster.js';
import {
  AbandonError, FailedError, InProgressError, InvalidError, MismatchError, NotRecordedError, OutcomeUnknownError, UnavailableError,
  UndecidedError,
} from './errors.js';

const CLAIM = /^once\/1 claim [0-9a-f]{64}\n$/;
const RESULT = 'once/1 result\n';
const FAILURE = 'once/1 failure\n';
const MAX_NAME = 480;
const MAX_OWNER = 256;
const MAX_BODY = 65_000;

/** What `once` runs. `fence` is 1 for the first run, and one more after each takeover. To return nothing is the empty result. */
export type Action = (fence: number) => Data | void | Promise<Data | void>;

/** The recorded result of `once`. It came from the run numbered `fence`, and `ran` says whether that was this call's. */
export interface Outcome {
  value: Buffer;
  fence: number;
  ran: boolean;
}

export async function once(
  client: Client, name: string, request: Buffer, action: Action, takeOver: number | undefined, limit: Limit,
): Promise<Outcome> {
  if (typeof name !== 'string' || !name || Buffer.byteLength(name) > MAX_NAME) {
    throw new InvalidError(`the name must be a string of 1 to ${MAX_NAME} bytes`);
  }
  if (takeOver !== undefined && !(Number.isSafeInteger(takeOver) && takeOver >= 1)) {
    throw new InvalidError('takeOver must be the fence of a run in progress, which is at least 1');
  }
  const slot = (number: number) => `${name}/once/${number}`;
  const left = () => ({timeout: limit.deadline - performance.now(), signal: limit.signal});
  const claim = `once/1 claim ${createHash('sha256').update(request).digest('hex')}\n`;
  const checkClaim = (line: string) => {
    if (!CLAIM.test(line)) throw new InvalidError(`a slot of "${name}" holds no claim where one should be; check the name and any fence`);
    if (line !== claim) throw new MismatchError(`"${name}" was claimed for another request`);
  };

  let number = takeOver ?? 0; // of the last slot that was reached
  if (number) {
    const previous = await client.read(slot(number - 1), left()).catch(error => {
      throw error instanceof UndecidedError ? new InvalidError(`"${name}" has no run ${number} to take over`) : error;
    });
    checkClaim(split(previous).line);
  }
  const owner = `${hostname()} pid ${process.pid} at ${new Date().toISOString()}`;
  // Without an action it can replay a result, but must not claim.
  let {value, won} = typeof action === 'function'
    ? await client.propose(slot(number), claim + cut(owner, MAX_OWNER), left())
    : await client.read(slot(number), left()).then(value => ({value, won: false}), error => {
      throw error instanceof UndecidedError ? new InvalidError('the action must be a function, which is given the fence') : error;
    });
  const ownFence = won ? ++number : undefined;
  let ownError: unknown;
  let result: Buffer | undefined;
  if (ownFence) {
    let returned: unknown;
    let failure: string | undefined;
    try {
      returned = await action(ownFence);
    } catch (error) {
      if (error instanceof AbandonError) throw error;
      if (limit.signal?.aborted || leavesDoubt(error)) {
        throw new AbandonError('the action was cut short, and may have taken effect', {cause: error});
      }
      ownError = error;
      failure = FAILURE + cut(error instanceof Error ? error.message || error.name : String(error), MAX_BODY);
    }
    result = failure ? undefined : resultOf(returned);
    const end = failure ?? Buffer.concat([Buffer.from(RESULT), result!]);
    ({value} = await client.propose(slot(ownFence), end).catch(error => {
      throw new NotRecordedError(ownFence, result, error);
    }));
  }

  for (;;) {
    const {line, body} = split(value);
    const ran = number === ownFence;
    if (number && line === RESULT) return {value: body, fence: number, ran};
    if (number && line === FAILURE) throw new FailedError(number, body.toString(), ran ? ownError : undefined);
    try {
      checkClaim(line);
    } catch (error) { // to an owner, it would say that nothing has run
      throw ownFence ? new NotRecordedError(ownFence, result, error) : error;
    }
    value = await client.wait(slot(++number), left()).catch(error => {
      const late = error instanceof UndecidedError || error instanceof UnavailableError;
      // To an owner, DeniedError would say that nothing has run.
      throw late || ownFence ? new InProgressError(number, body.toString(), error) : error;
    });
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

/** Says whether an error, or any behind it, shows only that the action was cut short. */
function leavesDoubt(error: unknown, seen = new Set<unknown>()): boolean {
  if (typeof error !== 'object' || error === null || seen.has(error)) return false;
  seen.add(error);
  const {name, code, message, cause, errors, error: last, suppressed} = error as Record<string, unknown>;
  return [AbandonError, UnavailableError, OutcomeUnknownError, InProgressError, NotRecordedError].some(kind => error instanceof kind)
    // Libraries name their timeouts and cancellations as they like. The message is that of gRPC.
    || [name, error.constructor?.name].some(text => typeof text === 'string' && /^(Abandon|Abort|Cancell?ed)Error$|Timeout/.test(text))
    || typeof code === 'string' && /TIMED?OUT|ABORT|^ERR_(CANCELED|CHILD_PROCESS_STDIO_MAXBUFFER)$/.test(code)
    || typeof message === 'string' && /^(4 DEADLINE_EXCEEDED|1 CANCELLED)\b/.test(message)
    || isFromASignal(error as Record<string, unknown>)
    || [cause, last, suppressed, ...(Array.isArray(errors) ? errors : [])].some(behind => leavesDoubt(behind, seen));
}

/** Says whether a signal ended a program. A shell says so with 128 and its number. */
function isFromASignal({killed, signal, code, status}: Record<string, unknown>): boolean {
  return killed === true || typeof signal === 'string' && signal.startsWith('SIG')
    || signal === null && [code, status].some(exit => typeof exit === 'number' && exit > 128 && exit < 160);
}

function split(value: Buffer): {line: string; body: Buffer} {
  const end = value.indexOf('\n') + 1;
  return {line: value.toString('latin1', 0, end), body: value.subarray(end)};
}

/** Returns as much of a text as fits in some bytes of UTF-8. */
function cut(text: string, size: number): string {
  const bytes = Buffer.alloc(size);
  return bytes.toString('utf8', 0, bytes.write(text));
}
