// Sends a batch in parts that the nodes will take, and sends again the calls that they refuse. sdk/README.md gives the rules.
import {setTimeout as sleep} from 'node:timers/promises';

import {type Cluster, errorOf, holding, type Limit, NOT_VERDICT, pauseAfter, type Problem} from './cluster.js';
import {InvalidError, UnavailableError, VerdictError} from './errors.js';
import type {Request} from './node.js';

const MOST_CALLS = 1000;
const LEAST_BYTES = 128 << 10;
const MOST_BYTES = 1 << 20;
const PART_TIME = 250; // milliseconds that a part of more than the least bytes should take
const CAUTION_LASTS = 5000; // milliseconds after a 429 before parts grow again
// With this preference a node refuses the calls over a rate limit. Otherwise it would hold the request, and look frozen.
const HEADERS = {'content-type': 'application/json', prefer: 'wait=0'};
const LEFT_OUT = 'urn:verdict:problem:answer-too-large';

export type BatchValue = {value: string; value_base64?: string};
type BatchResult = {propose: BatchValue & {won: boolean}; read: BatchValue & {decided: boolean}; problem?: Problem};

/** Some of a part's calls were answered or rejected; or the client's other batches may be using its rate; or neither. */
type Fate = 'answered' | 'crowded out' | 'refused';

interface BatchCall {
  item: object;
  result: BatchResult | VerdictError;
  /** An attempt may take effect in spite of the error. */
  inDoubt: boolean;
}

/** Knows how much a client puts in one request. All its batches share that, as they share its rate limit and its link. */
export class Batcher {
  #calls = MOST_CALLS;
  #bytes = LEAST_BYTES;
  #growAt = 0;
  /** When calls of any batch were last let in, soon after a 429 or while others waited for their turn. */
  #pacedAt = -Infinity;

  constructor(private readonly cluster: Cluster) {}

  /** The timeout begins anew with each answer. */
  async run(items: object[], {deadline, signal}: Limit): Promise<BatchCall[]> {
    const timeout = deadline - performance.now();
    const unsent = new UnavailableError('the batch ended before the call was sent');
    const calls = items.map((item): BatchCall => ({item, result: unsent, inDoubt: false}));
    let pending = calls.toReversed(); // the next is last
    let later: BatchCall[] = []; // so that a group that has stopped holds up no other
    const fitting = {calls: MOST_CALLS}; // how many of this batch's results are likely to fit one answer
    let progressAt = performance.now();
    let refusedSince = Infinity; // the first refusal of a whole part since the last answer
    while (pending.length && performance.now() < progressAt + timeout && !signal?.aborted && !this.cluster.closed) {
      const fate = await this.#sendPart(pending, later, fitting, {deadline: progressAt + timeout, signal}, refusedSince < Infinity);
      if (fate === 'answered') refusedSince = Infinity;
      if (fate === 'refused') {
        refusedSince = Math.min(refusedSince, performance.now());
        if (performance.now() >= refusedSince + timeout) break; // its waits for a turn would renew the timeout for ever
      }
      if (fate !== 'refused') progressAt = fate === 'answered' ? performance.now() : Math.max(progressAt, this.#pacedAt);
      if (fate !== 'answered' && !signal?.aborted) await sleep(Math.max(0, Math.min(pauseAfter(performance.now() - progressAt), progressAt + timeout - performance.now())));
      if (!pending.length) [pending, later] = [later.reverse(), []];
    }
    return calls;
  }

  /** Takes some calls from `pending`, and puts back those to be sent again. */
  async #sendPart(pending: BatchCall[], later: BatchCall[], fitting: {calls: number}, limit: Limit, wasRefused: boolean): Promise<Fate> {
    const part: BatchCall[] = [];
    let text = '';
    while (pending.length && part.length < Math.min(this.#calls, fitting.calls) && text.length < this.#bytes) {
      const call = pending.pop()!;
      text += (part.length ? ',' : '') + JSON.stringify(call.item);
      part.push(call);
    }
    const body = Buffer.from(`{"calls":[${text}]}`);
    const headers = {...HEADERS, 'verdict-max-answer-bytes': this.#bytes.toFixed()};
    const request: Request = {method: 'POST', path: '/v2/batch', headers, body, inDoubt: 0, wasRefused};
    const sent = performance.now();
    let results: BatchResult[];
    let answer: Buffer;
    try {
      answer = holding(await this.cluster.ask(request, limit), 'application/json').body;
      ({results} = JSON.parse(answer.toString()));
      if (results.length !== part.length) throw new InvalidError(NOT_VERDICT);
    } catch (cause) {
      const error = cause instanceof VerdictError ? cause : new InvalidError(NOT_VERDICT, {cause});
      for (const call of part) [call.result, call.inDoubt] = [error, call.inDoubt || request.inDoubt > 0];
      if (!(error instanceof UnavailableError)) return performance.now() < limit.deadline ? 'answered' : 'refused';
      pending.push(...part.reverse());
      return 'crowded out';
    }
    const shed: BatchCall[] = [];
    const leftOut: BatchCall[] = [];
    let refusals = 0;
    part.forEach((call, i) => {
      const {problem} = results[i]!;
      call.result = problem ? errorOf(problem) : results[i]!;
      const again = call.result instanceof UnavailableError;
      call.inDoubt ||= again || request.inDoubt > 1;
      if (problem?.type === LEFT_OUT) {
        leftOut.push(call);
      } else if (again) {
        refusals++;
        (problem?.status === 429 ? shed : later).push(call);
      }
    });
    this.#resize(part.length, shed.length, Math.max(text.length, answer.length, leftOut.length ? this.#bytes : 0), performance.now() - sent);
    fitting.calls = (leftOut.length ? part.length - leftOut.length : Math.min(2 * fitting.calls, MOST_CALLS)) + 1;
    pending.push(...leftOut.reverse(), ...shed.reverse());
    if (refusals) request.answeredBy?.refused();
    if (refusals + leftOut.length < part.length) return 'answered';
    return shed.length ? 'crowded out' : 'refused';
  }

  #resize(calls: number, shed: number, size: number, took: number): void {
    if (size >= this.#bytes || took > PART_TIME) this.#bytes = Math.min(Math.max(size * PART_TIME / took, LEAST_BYTES), MOST_BYTES);
    if (shed) { // of the calls that a rate limit lets in at once, half were saved up
      this.#calls = Math.max((calls - shed || this.#calls) >> 1, 1);
      this.#growAt = performance.now() + CAUTION_LASTS;
      this.cluster.batches.slowDown(this.#growAt);
    } else if (performance.now() >= this.#growAt) {
      this.#calls = Math.min(this.#calls + (this.#calls >> 2) + 1, MOST_CALLS);
    }
    if (shed < calls && (performance.now() < this.#growAt || this.cluster.batches.isCrowded)) this.#pacedAt = performance.now();
  }
}
