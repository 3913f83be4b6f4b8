/** Keeps a burst of requests from beginning all at once. */
export class Ramp {
  readonly #waiting = new Set<() => void>();
  readonly #open = new Set<() => void>();
  #openBefore = 0; // when this turn began
  #turnEnds = -Infinity;
  #timer: NodeJS.Timeout | undefined;

  /**
   * In each `turn`, in milliseconds, the open requests may grow by `room`, and that by `growth` for each that has begun.
   * One that ends gives its place to the next. Only the rise is limited, so a distant client gets as many as it needs.
   */
  constructor(private room: number, private readonly growth: number, private readonly turn: number) {}

  get isCrowded(): boolean {
    return this.#waiting.size > 0;
  }

  /** Calls `begin` when its turn comes. */
  join(begin: () => void): void {
    this.#waiting.add(begin);
    this.#admit();
  }

  leave(begin: () => void): void {
    if (this.#waiting.delete(begin) || this.#open.delete(begin)) queueMicrotask(() => this.#admit());
  }

  #admit(): void {
    if (this.isCrowded && performance.now() >= this.#turnEnds) {
      this.#openBefore = this.#open.size;
      this.#turnEnds = performance.now() + this.turn;
    }
    for (const begin of this.#waiting) {
      if (this.#open.size + 1 > this.#openBefore + this.room) {
        this.#timer ??= setTimeout(() => {
          this.#timer = undefined;
          this.#admit();
        }, Math.max(this.#turnEnds - performance.now(), 1));
        return;
      }
      this.room += this.growth;
      this.#waiting.delete(begin);
      this.#open.add(begin);
      begin();
    }
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }
}
