// An address may be a balancer's, and lead to the one node that is late to learn of a credential.
const REDIALS = 6;
const COUNT_LASTS = 10_000; // milliseconds

/** Counts the connections in a row on which one address has not known the credential. */
export class Denials {
  wantsRedial = false;
  #redials = 0;
  #until = 0;

  /** Counts a 401, and says whether other connections have had their chance. */
  isFinal(): boolean {
    if (performance.now() >= this.#until) this.clear();
    if (this.wantsRedial) return false;
    if (this.#redials === REDIALS) return true;
    [this.wantsRedial, this.#until] = [true, performance.now() + COUNT_LASTS];
    this.#redials++;
    return false;
  }

  clear(): void {
    [this.wantsRedial, this.#redials] = [false, 0];
  }
}
