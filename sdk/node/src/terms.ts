// Times leases. `performance.now()` and the timers stand still while the machine is suspended, but the nodes go on counting.
import {uptime} from 'node:os';

// Times are in milliseconds.
const WAKE_CHECK = 100; // how soon after a suspension a lapsed term's signal aborts
const LEAST_JUMP = 20; // of the wall clock, which then may have counted a suspension

/** Linux's uptime counts suspension, and no setting of the clock. Elsewhere the wall clock decides, and to put it forward ends a term early. */
function uptimeAhead(): number {
  try {
    return process.platform === 'linux' ? uptime() * 1000 - performance.now() : NaN;
  } catch {
    return NaN;
  }
}

const firstAhead = uptimeAhead();
let [wallAhead, slept] = [Date.now() - performance.now(), 0];

/** Returns the time by a clock that counts suspension. It reads the uptime, which is a file, only if the wall clock has jumped. */
export function leaseTime(): number {
  const jump = Date.now() - performance.now() - wallAhead;
  if (Math.abs(jump) >= LEAST_JUMP) {
    const measured = uptimeAhead() - firstAhead;
    wallAhead += jump;
    slept = Math.max(slept, Number.isNaN(measured) ? slept + jump : measured);
  }
  return performance.now() + slept;
}

/** The terms that a client holds, each with what ends it if it has lapsed. One timer serves them all. */
export class Terms {
  readonly #held = new Map<AbortController, () => unknown>();
  #timer: NodeJS.Timeout | undefined;

  add(ending: AbortController, check: () => unknown): void {
    if (!this.#held.size) this.#timer = setInterval(() => this.#held.forEach(each => each()), WAKE_CHECK).unref();
    this.#held.set(ending, check);
  }

  delete(ending: AbortController): void {
    if (this.#held.delete(ending) && !this.#held.size) clearInterval(this.#timer);
  }

  abort(reason: Error): void {
    for (const ending of this.#held.keys()) ending.abort(reason);
  }
}
