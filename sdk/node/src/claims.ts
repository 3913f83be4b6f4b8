// A call that leaves without the answer to its claim has run nothing, and only it can know that. So the client releases
// the claim in the background. It never releases a takeover: the run before that may have taken effect, and a release would
// let a caller who has asked for no takeover run the action again.
import type {CallOptions, Client, Decision} from './client.js';
import {OutcomeUnknownError, UnavailableError} from './errors.js';

const MAX_RELEASES = 10_000; // at once
// Times are in milliseconds.
const RELEASE_TIMEOUT = 30_000;
const CLOSE_GRACE = 5000;

/** A claim for `slot`, and the release of its run. `next` is the slot after it. */
export interface Offer {
  slot: string;
  next: string;
  claim: string;
  key: string;
  release: string;
}

/** A client's claims, other than takeovers, from when they are proposed until they are answered or released. */
export class Claims {
  #open = 0;
  #releasing = 0;
  #closed: Promise<void> | undefined;
  #settled = (): void => {};

  /** Proposes a claim. If the action may not begin though the claim may win, it is released. */
  async propose(client: Client, offer: Offer, options: CallOptions): Promise<Decision> {
    if (this.#closed) throw new UnavailableError('the client is closed');
    let isUnused = false;
    this.#open++;
    try {
      const decision = await client.propose(offer.slot, offer.claim, {...options, key: offer.key});
      isUnused = decision.won && this.#closed !== undefined; // a closed client could record no result
      if (isUnused) throw new UnavailableError('the client is closed');
      return decision;
    } catch (error) {
      isUnused ||= error instanceof OutcomeUnknownError;
      throw error;
    } finally {
      if (isUnused && this.#releasing < MAX_RELEASES) void this.#release(client, offer);
      else this.#end();
    }
  }

  /** First offers the release for the claim's own slot, so that a claim which is still on its way can never win. */
  async #release(client: Client, {slot, next, claim, key, release}: Offer): Promise<void> {
    const deadline = performance.now() + RELEASE_TIMEOUT;
    const propose = (where: string, value: string, itsKey = `${key}-release`) => client.propose(where, value, {key: itsKey, timeout: deadline - performance.now()});
    this.#releasing++;
    try {
      // Another call of this process may have sent the same bytes, and be running its action. Only the key tells.
      if ((await propose(slot, release)).value.toString() === claim && (await propose(slot, claim, key)).won) await propose(next, release);
    } catch {
      // Nobody is left to tell.
    }
    this.#releasing--;
    this.#end();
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
