// Keeps a burst of batches or listings from beginning all at once.
const AT_A_TIME = 32;
const LONGEST_TURN = 250; // milliseconds, after which one makes room without an answer, so that slow ones hold up no others for long

/**
 * A balancer may need a new connection to a node for each such request. A thousand handshakes would put it so far behind
 * that it failed every call, the renewals of `once` included.
 */
export class Ramp {
  readonly #waiting = new Set<() => void>();
  readonly #turns = new Map<() => void, NodeJS.Timeout>();

  get isCrowded(): boolean {
    return this.#waiting.size > 0;
  }

  /** Calls `begin` when its turn comes. */
  join(begin: () => void): void {
    this.#waiting.add(begin);
    this.#admit();
  }

  leave(begin: () => void): void {
    this.#waiting.delete(begin);
    clearTimeout(this.#turns.get(begin));
    if (this.#turns.delete(begin)) queueMicrotask(() => this.#admit());
  }

  #admit(): void {
    for (const begin of this.#waiting) {
      if (this.#turns.size === AT_A_TIME) return;
      this.#waiting.delete(begin);
      this.#turns.set(begin, setTimeout(() => this.leave(begin), LONGEST_TURN));
      begin();
    }
  }
}
