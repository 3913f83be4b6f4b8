// Lets the ends of runs take turns. More at once would fill a slow link, on which the heartbeat must get through.
import type {Cluster} from './cluster.js';
import {UnavailableError} from './errors.js';
import type {Request, Response} from './node.js';

const WINDOW = 128 << 10; // bytes in flight
const OVERHEAD = 512; // what an end weighs beyond its body
const TIMEOUT = 10_000; // milliseconds
const MAX_TRIES = 6; // so often an end gets its timeout while the nodes shed ends

export class Ends {
  readonly #waiting = new Set<{weight: number; begin: () => void}>();
  #open = 0; // in weight
  #movedAt = 0; // when an end was last answered, or none was open

  constructor(readonly cluster: Cluster) {}

  async send(end: Request): Promise<Response | undefined> {
    if (!this.#open) this.#movedAt = performance.now();
    const weight = OVERHEAD + end.body!.length;
    await new Promise<void>(begin => {
      this.#waiting.add({weight, begin});
      this.#admit();
    });
    let seconds = 0; // counted one by one, so that work which blocks the event loop uses up only one
    const clock = setInterval(() => seconds++, 1000);
    try {
      for (;;) {
        const began = performance.now();
        try {
          const answer = await this.cluster.ask(end, {deadline: began + TIMEOUT, signal: undefined});
          this.#movedAt = performance.now();
          return answer;
        } catch (error) {
          const tries = this.cluster.shedAt < began ? 1 : MAX_TRIES;
          if (!(error instanceof UnavailableError) || this.cluster.closed || (seconds + 2) * 1000 >= tries * TIMEOUT) throw error;
        }
      }
    } finally {
      clearInterval(clock);
      this.#open -= weight;
      this.#admit();
    }
  }

  /** In an outage all go ahead, or they would reach their timeouts one after another. */
  #admit(): void {
    const isOutage = performance.now() >= Math.max(this.#movedAt, this.cluster.shedAt) + TIMEOUT;
    for (const next of this.#waiting) {
      if (!isOutage && this.#open + next.weight > WINDOW) return;
      this.#waiting.delete(next);
      this.#open += next.weight;
      next.begin();
    }
  }
}
