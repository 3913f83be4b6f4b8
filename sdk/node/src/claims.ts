// A call that leaves without the answer to its claim has run nothing, and only it can know that. So the client withdraws the claim in the background.
import type {Cluster} from './cluster.js';
import {UnavailableError} from './errors.js';
import type {Request} from './node.js';

const MAX_WITHDRAWALS = 10_000; // at once
// Times are in milliseconds.
const WITHDRAWAL_TIMEOUT = 30_000;
const CLOSE_GRACE = 5000;

/** A client's claims, from when they are sent until they are answered or withdrawn. */
export class Claims {
  #open = 0;
  #withdrawing = 0;
  #closed: Promise<void> | undefined;
  #settled = (): void => {};

  constructor(private readonly cluster: Cluster) {}

  get isClosing(): boolean {
    return this.#closed !== undefined;
  }

  /** Takes note of a claim that is about to be sent. Returns what settles it. */
  open(): () => void {
    if (this.#closed) throw new UnavailableError('the client is closed');
    this.#open++;
    return () => this.#end();
  }

  withdraw(withdrawal: Request): void {
    if (this.#withdrawing >= MAX_WITHDRAWALS) return;
    this.#open++;
    this.#withdrawing++;
    const forget = (): void => { // nobody is left to tell
      this.#withdrawing--;
      this.#end();
    };
    this.cluster.ask(withdrawal, {deadline: performance.now() + WITHDRAWAL_TIMEOUT, signal: undefined}).then(forget, forget);
  }

  #end(): void {
    if (!--this.#open) this.#settled();
  }

  /** Lets no more claims begin, and calls `close` once the open ones have had some time. With none, that is at once. */
  close(close: () => void): Promise<void> {
    return this.#closed ??= new Promise(resolve => {
      const grace = setTimeout(() => this.#settled(), CLOSE_GRACE);
      this.#settled = () => {
        this.#settled = () => {};
        clearTimeout(grace);
        close();
        resolve();
      };
      if (!this.#open) this.#settled();
    });
  }
}
