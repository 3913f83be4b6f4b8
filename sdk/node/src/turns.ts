// Keeps each turn of the event loop short, however many calls are due.
const STEPS_PER_TURN = 64;

/**
 * Runs steps in order, and only so many in one turn of the event loop. If thousands of calls were tried again in each turn,
 * a beat of the heartbeat, which takes several turns, would come after a lease had ended.
 */
export class Turns {
  readonly #waiting = new Set<() => void>();
  #taken = 0;

  run(step: () => void): void {
    this.#waiting.add(step);
    this.#take();
  }

  #take(): void {
    for (const step of this.#waiting) {
      if (this.#taken === STEPS_PER_TURN) return;
      if (!this.#taken++) setImmediate(this.#nextTurn);
      this.#waiting.delete(step);
      step();
    }
  }

  readonly #nextTurn = (): void => {
    this.#taken = 0;
    this.#take();
  };
}
