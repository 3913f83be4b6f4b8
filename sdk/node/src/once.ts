// The steps of `once`. docs/once.md gives the layout that all packages share.
import {createHash} from 'node:crypto';
import {hostname} from 'node:os';

import type {Client, Data} from './client.js';
import type {Limit} from './cluster.js';
import {
  AbandonError, FailedError, InProgressError, InvalidError, MismatchError, NotRecordedError, UnavailableError, UndecidedError,
} from './errors.js';

const CLAIM = /^once\/1 claim [0-9a-f]{64}\n$/;
const RESULT = 'once/1 result\n';
const FAILURE = 'once/1 failure\n';
const MAX_NAME = 480;
const MAX_OWNER = 256;
const MAX_BODY = 65_000;

/** What `once` runs. `fence` is 1 for the first run, and one more after each takeover. */
export type Action = (fence: number) => Data | Promise<Data>;

/** The recorded result of `once`. It came from the run numbered `fence`, and `ran` says whether that was this call's. */
export interface Outcome {
  value: Buffer;
  fence: number;
  ran: boolean;
}

export async function once(
  client: Client, name: string, request: Buffer, action: (fence: number) => Promise<Buffer>, takeOver: number | undefined, limit: Limit,
): Promise<Outcome> {
  if (!name || Buffer.byteLength(name) > MAX_NAME) throw new InvalidError(`the name must have 1 to ${MAX_NAME} bytes`);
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
  let {value, won} = await client.propose(slot(number), claim + cut(owner, MAX_OWNER), left());
  const ownFence = won ? ++number : undefined;
  let ownError: unknown;
  if (ownFence) {
    let result: Buffer | undefined;
    let end: Data;
    try {
      result = await action(ownFence);
      end = result.length > MAX_BODY
        ? `${FAILURE}the action succeeded, but its result is too large to record`
        : Buffer.concat([Buffer.from(RESULT), result]);
    } catch (error) {
      if (error instanceof AbandonError || limit.signal?.aborted) throw error;
      ownError = error;
      end = FAILURE + cut(error instanceof Error ? error.message || error.name : String(error), MAX_BODY);
    }
    ({value} = await client.propose(slot(ownFence), end).catch(error => {
      throw new NotRecordedError(ownFence, result, error);
    }));
  }

  for (;;) {
    const {line, body} = split(value);
    const ran = number === ownFence;
    if (number && line === RESULT) return {value: body, fence: number, ran};
    if (number && line === FAILURE) throw new FailedError(number, body.toString(), ran ? ownError : undefined);
    checkClaim(line);
    value = await client.wait(slot(++number), left()).catch(error => {
      const late = error instanceof UndecidedError || error instanceof UnavailableError;
      throw late ? new InProgressError(number, body.toString(), error) : error;
    });
  }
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
