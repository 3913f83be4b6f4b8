// Shows the nodes that a client's runs are alive.
import {BEAT_PATH, type Cluster} from './cluster.js';
import {drawKeys} from './keys.js';

const BEATS_PER_LEASE = 3;
const MAX_OPEN = 8;
const MAX_RANGES = 2000; // always fit into one beat
// Times are in milliseconds.
/** An unanswered beat is followed by another after a twelfth of the lease, within these bounds. */
const LEAST_GAP = 20;
const LONGEST_GAP = 250;
const TIMEOUT = 3000;

/** Beats only while a number has been held for a third of its lease, so short runs cause none. It has the connections of `cluster` to itself. */
export class Heartbeat {
  readonly #held = new Map<number, {since: number; lease: number}>(); // in rising order
  #id = '';
  #last = 0; // of the numbers
  #answered = -Infinity; // when the latest answered beat was sent
  #open = 0;
  #due = Infinity;
  #timer: NodeJS.Timeout | undefined;

  constructor(readonly cluster: Cluster) {}

  /** Returns a number, as ID.NUMBER, which is in every beat until `letGo` is called. */
  hold(lease: number): {name: string; letGo: () => void} {
    this.#id ||= drawKeys(1)[0]!;
    const [number, since] = [++this.#last, performance.now()];
    this.#held.set(number, {since, lease});
    this.cluster.tend(); // the action may leave no free descriptor
    this.#wakeBy(since + lease / BEATS_PER_LEASE);
    return {name: `${this.#id}.${number}`, letGo: () => this.#held.delete(number)};
  }

  #wakeBy(due: number): void {
    if (due >= this.#due) return;
    clearTimeout(this.#timer);
    [this.#due, this.#timer] = [due, setTimeout(() => this.#wake(), Math.max(due - performance.now(), 1)).unref()];
  }

  #wake(): void {
    this.#due = Infinity;
    if (!this.#held.size || this.cluster.closed) return;
    const now = performance.now();
    let [due, gap] = [Infinity, LONGEST_GAP];
    for (const {since, lease} of this.#held.values()) {
      due = Math.min(due, Math.max(since, this.#answered) + lease / BEATS_PER_LEASE);
      gap = Math.min(gap, Math.max(lease / 12, LEAST_GAP));
    }
    if (due > now + LEAST_GAP / 4) return this.#wakeBy(due);
    this.#wakeBy(now + gap);
    if (this.#open < MAX_OPEN) void this.#send(now);
  }

  async #send(now: number): Promise<void> {
    const ranges: string[] = [];
    let first = 0;
    for (const number of this.#held.keys()) {
      if (!this.#held.has(number - 1)) first = number;
      if (!this.#held.has(number + 1)) ranges.push(`${first}-${number}`);
    }
    const beats = [];
    while (ranges.length) {
      const body = Buffer.from(ranges.splice(0, MAX_RANGES).join());
      const beat = {method: 'POST' as const, path: BEAT_PATH + this.#id, headers: {'content-type': 'text/plain'}, body, inDoubt: 0};
      beats.push(this.cluster.ask(beat, {deadline: now + TIMEOUT, signal: undefined}));
    }
    this.#open++;
    if ((await Promise.allSettled(beats)).every(({status}) => status === 'fulfilled')) this.#answered = Math.max(this.#answered, now);
    this.#open--;
  }
}
