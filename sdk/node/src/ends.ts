// Lets a client record only as many ends of runs at once as are answered promptly.
import {OutcomeUnknownError, UnavailableError} from './errors.js';

/** A record's cost is counted as a rate limit counts it: 1, and 1 more for each of these. */
const BYTES_PER_COST = 4 << 10;
/** Twice the cost of the largest. */
const LEAST_ROOM = 32;
/** About the bytes of a renewal. Larger ends would flood a slow link if they all went out of turn. */
const MAX_JUMPING = 256;
/** So often an end gets its timeout while records are being refused for the rate limit. */
const MAX_TRIES = 6;
// Times are in milliseconds.
/** So soon a record must be answered to make room for more. */
const QUICK = 1000;
/** So long one keeps its place without an answer, so that a stopped group does not hold up the others. */
const TURN = 6000;
/** After so long without an answer all begin, or they would reach their timeouts one after another. */
const OUTAGE = 10_000;

type Place = {cost: number; begin: () => void};

/**
 * An end competes with its run's renewals for one slot, so those must stop while it is proposed.
 * While it waits here, they go on, and its timeout has not begun.
 */
export class Ends {
  readonly #waiting = new Set<Place>();
  #open = 0; // in cost
  #room = 0;
  #answeredAt = 0; // or when the queue was last idle
  #isDraining = false;
  #growsAt = 0; // set once a rate limit has been met
  #limitedAt = -Infinity;

  /**
   * Takes note that a record was refused for the rate limit.
   * A node holds that refusal for a second or two, in which later ends would use up the rate again. So none begins until the open ones have left.
   */
  slowDown(): void {
    [this.#isDraining, this.#room, this.#growsAt] = [true, LEAST_ROOM / 2, performance.now() + TURN];
    this.#limitedAt = performance.now();
  }

  /**
   * Calls `propose` once an end of this size may be proposed. It counts as answered unless that throws.
   * One that is about as small as its run's next renewal goes just before that, in its place.
   */
  async inTurn<T>(size: number, renewalGap: number, renewedAt: number, propose: () => Promise<T>): Promise<T> {
    if (!this.#open) [this.#room, this.#answeredAt, this.#growsAt] = [LEAST_ROOM, performance.now(), 0];
    const cost = 1 + Math.floor(size / BYTES_PER_COST);
    let jump: ReturnType<typeof setTimeout> | undefined;
    await new Promise<void>(begin => {
      const place = {cost, begin};
      this.#waiting.add(place);
      this.#admit();
      if (renewalGap && size <= MAX_JUMPING) jump = setTimeout(() => this.#begin(place), Math.max(renewedAt + 0.9 * renewalGap - performance.now(), 0));
    });
    clearTimeout(jump);
    let held = cost;
    const leave = () => {
      this.#open -= held;
      held = 0;
      this.#admit();
    };
    const began = performance.now();
    const lapse = setTimeout(() => {
      if (size <= MAX_JUMPING && this.#waiting.size && !this.#growsAt) this.#room++; // it has not filled the link, so its group may be stopped
      leave();
    }, TURN);
    try {
      const answer = await this.#persist(propose);
      this.#noteAnswer(cost, performance.now() - began < Math.min(QUICK, renewalGap || QUICK));
      return answer;
    } finally {
      clearTimeout(lapse);
      leave();
    }
  }

  /** Under a rate limit, a timeout is no sign of an outage. */
  async #persist<T>(propose: () => Promise<T>): Promise<T> {
    for (let tries = 1; ; tries++) {
      try {
        return await propose();
      } catch (error) {
        const isLate = error instanceof UnavailableError || error instanceof OutcomeUnknownError;
        if (!isLate || tries === MAX_TRIES || performance.now() >= this.#limitedAt + TURN) throw error;
      }
    }
  }

  #noteAnswer(cost: number, isQuick: boolean): void {
    this.#answeredAt = performance.now();
    if (!isQuick) this.#room = Math.max(this.#room - Math.ceil(cost / 2), Math.min(this.#room, LEAST_ROOM));
    else if (this.#waiting.size && !this.#growsAt) this.#room += Math.ceil(cost / 2);
    else if (this.#waiting.size && this.#answeredAt >= this.#growsAt) [this.#room, this.#growsAt] = [2 * this.#room, this.#answeredAt + TURN];
  }

  #admit(): void {
    this.#isDraining &&= this.#open > 0;
    for (const next of this.#waiting) {
      const fits = !this.#isDraining && this.#open + next.cost <= this.#room;
      if (!fits && performance.now() < this.#answeredAt + OUTAGE) return;
      this.#begin(next);
    }
  }

  #begin(place: Place): void {
    if (!this.#waiting.delete(place)) return;
    this.#open += place.cost;
    place.begin();
  }
}
