/** Keeps a burst of requests from beginning all at once. */
export class Ramp {
  readonly #waiting = new Set<() => void>();
  readonly #turns = new Map<() => void, NodeJS.Timeout>();

  /**
   * At first `room` may begin at a time, and `growth` more for each that has begun. After `longestTurn` milliseconds
   * one makes room without an answer, so that slow ones hold up no others for long.
   */
  constructor(private room: number, private readonly growth: number, private readonly longestTurn: number) {}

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
      if (this.#turns.size + 1 > this.room) return;
      this.room += this.growth;
      this.#waiting.delete(begin);
      this.#turns.set(begin, setTimeout(() => this.leave(begin), this.longestTurn));
      begin();
    }
  }
}
