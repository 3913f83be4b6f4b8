/** Keeps a burst of requests from beginning all at once. */
export class Ramp {
  readonly #waiting = new Set<() => void>();
  readonly #refused = new Set<() => void>(); // these wait too
  #refusedWentLast = false;
  readonly #open = new Set<() => void>();
  readonly #recent = new Set<() => void>(); // those of them that began in this turn
  #openBefore = 0; // when this turn began
  #slowUntil = -Infinity;
  #turnEnds = -Infinity;
  #timer: NodeJS.Timeout | undefined;

  /**
   * In each `turn`, in milliseconds, the open requests may grow by `room`, and that by `growth` for each that has begun.
   * One that ends gives its place to the next. Only the rise is limited, so a distant client gets as many as it needs.
   * While `plenty` are open it is as after `slowDown`, which still lets some pass those that are stuck.
   */
  constructor(private room: number, private readonly growth: number, private readonly turn: number, private readonly plenty = Infinity) {}

  get isCrowded(): boolean {
    return this.#waiting.size + this.#refused.size > 0;
  }

  /** Calls `begin` when its turn comes. Requests that were refused before alternate with the others, so that neither kind can keep the other out. */
  join(begin: () => void, wasRefused = false): void {
    (wasRefused ? this.#refused : this.#waiting).add(begin);
    this.#admit();
  }

  /**
   * Until then only a request that ends within its own turn gives its place to the next. Under a rate limit more places
   * would only bring more refusals, whose retries would keep the queue full and the places growing.
   */
  slowDown(until: number): void {
    this.#slowUntil = until;
  }

  leave(begin: () => void): void {
    this.#recent.delete(begin);
    if (this.#waiting.delete(begin) || this.#refused.delete(begin) || this.#open.delete(begin)) queueMicrotask(() => this.#admit());
  }

  #roomTaken(): number {
    const isSlow = performance.now() < this.#slowUntil || this.#open.size >= this.plenty;
    return isSlow ? this.#recent.size : this.#open.size - this.#openBefore;
  }

  #admit(): void {
    if (this.isCrowded && performance.now() >= this.#turnEnds) {
      this.#openBefore = this.#open.size;
      this.#recent.clear();
      this.#turnEnds = performance.now() + this.turn;
    }
    while (this.isCrowded) {
      if (this.#roomTaken() + 1 > this.room) {
        this.#timer ??= setTimeout(() => {
          this.#timer = undefined;
          this.#admit();
        }, Math.max(this.#turnEnds - performance.now(), 1));
        return;
      }
      this.room += this.growth;
      this.#refusedWentLast = !this.#waiting.size || (this.#refused.size > 0 && !this.#refusedWentLast);
      const queue = this.#refusedWentLast ? this.#refused : this.#waiting;
      const begin = queue.values().next().value!;
      queue.delete(begin);
      this.#open.add(begin);
      this.#recent.add(begin);
      begin();
    }
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }
}
