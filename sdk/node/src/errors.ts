/** The base of every error that this package throws. */
export class VerdictError extends Error {
  override name = this.constructor.name;
}

/** A name, key, value or setting was rejected, or a proxy changed the request. Nothing was proposed. */
export class InvalidError extends VerdictError {}

/** The credential is not valid, or has no right to the slot. Nothing was proposed. */
export class DeniedError extends VerdictError {}

/** The slot has no decision. That is no licence to act, since a proposal in flight may still win. */
export class UndecidedError extends VerdictError {}

/** No answer came in time. From a proposal, it also says that nothing was sent. */
export class UnavailableError extends VerdictError {}

/** The slot was sealed while it had no decision. No proposal has won it, and none ever can. The answer is final. */
export class SealedError extends VerdictError {}

/** The slot may have been decided, even for this very proposal, but that is no longer known. The answer is final. */
export class RetiredError extends VerdictError {}

/** The entry after which to append is not the chain's head. Nothing was appended. */
export class NotHeadError extends VerdictError {}

/** The chain has no such entry yet. */
export class BeyondHeadError extends NotHeadError {}

/** Replicas hold two decisions for the slot, and it gives no answer until an operator settles that. */
export class ConflictError extends VerdictError {}

/** A proposal was sent and not answered, and may win at any time. To find out, propose the same value with `key`. */
export class OutcomeUnknownError extends VerdictError {
  constructor(readonly slot: string, readonly key: string, cause: Error) {
    super(key ? `the outcome is unknown: ${cause.message}; repeat the call for "${slot}" with this error's key`
      : `the action has not run, but the outcome of its claim is unknown: ${cause.message}; call again`, {cause}); // from `once`
    Object.defineProperty(this, 'key', {enumerable: false}); // or a log of the error would hold it
  }
}

/** The name of a `once` was claimed for another request. */
export class MismatchError extends VerdictError {}

/** The run numbered `fence` has recorded nothing yet. `owner` says who claimed it, and when. */
export class InProgressError extends VerdictError {
  constructor(readonly fence: number, readonly owner: string, cause?: unknown) {
    super(`run ${fence} is in progress, claimed by ${owner}; ask again, or take over if its owner is dead`, {cause});
  }
}

/** The run numbered `fence` was claimed by `owner`, and may have taken effect. The name was sealed before its end was recorded. */
export class UnfinishedError extends VerdictError {
  constructor(readonly fence: number, readonly owner: string) {
    super(`run ${fence}, claimed by ${owner}, may have taken effect, but the name was sealed before its end was recorded`);
  }
}

/** The run numbered `fence` failed with the message `reason`, and that is recorded for good. */
export class FailedError extends VerdictError {
  constructor(readonly fence: number, readonly reason: string, cause: unknown) {
    super(`run ${fence} failed: ${reason}`, {cause});
  }
}

/** This call's action declared that nothing happened, and that is recorded. The next call runs the action again. */
export class ReleasedError extends VerdictError {
  constructor(readonly fence: number, readonly reason: string, cause: unknown) {
    super(`run ${fence} did nothing, so the action may run again: ${reason}`, {cause});
  }
}

/** This call ran the action, and does not know whether its end was recorded. There is no `value` if it gave no result. */
export class NotRecordedError extends VerdictError {
  constructor(readonly fence: number, readonly value: Buffer | undefined, cause: unknown) {
    super(`run ${fence} has ended, but may not be recorded; call once again to find out`, {cause});
  }
}

/** Thrown by an action that knows it has failed for good. Every caller then gets FailedError with this message, for ever. */
export class FinalFailureError extends Error {
  override name = 'FinalFailureError';
}

/** Thrown by an action that knows it had no effect, and can have none later. Its caller gets ReleasedError. */
export class NothingHappenedError extends Error {
  override name = 'NothingHappenedError';
}

/**
 * The action ran and may have taken effect, but gave neither a result nor a declaration.
 * Unless it is a ResultLostError, nothing is recorded, and the name stays in progress until a takeover. An action may throw this itself.
 */
export class AbandonError extends Error {
  override name = 'AbandonError';
}

/** The run numbered `fence` succeeded, but gave a result that cannot be recorded. Every caller gets this, and the action never runs again. */
export class ResultLostError extends AbandonError {
  override name = 'ResultLostError';

  constructor(readonly fence: number, readonly reason: string) {
    super(`run ${fence} has ended and will not be repeated, but its result is lost: ${reason}`);
  }
}
