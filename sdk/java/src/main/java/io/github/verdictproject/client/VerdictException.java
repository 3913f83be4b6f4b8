package io.github.verdictproject.client;

/** The base of every exception that this package throws. */
@SuppressWarnings("serial")
public abstract sealed class VerdictException extends RuntimeException {
  private VerdictException(String message, Throwable cause) {
    super(message, cause);
  }

  /** A name, key, value or setting was rejected, or a proxy changed the request. Nothing was proposed. */
  public static final class Invalid extends VerdictException {
    final boolean isDeposed; // the token holds no term

    Invalid(String message) {
      this(message, false);
    }

    Invalid(String message, boolean isDeposed) {
      super(message, null);
      this.isDeposed = isDeposed;
    }
  }

  /** The credential is not valid, or has no right to the slot. Nothing was proposed. */
  public static final class Denied extends VerdictException {
    Denied(String message) {
      super(message, null);
    }
  }

  /** The slot has no decision. That is no licence to act, since a proposal in flight may still win. */
  public static final class Undecided extends VerdictException {
    Undecided(String slot) {
      this(slot, null);
    }

    Undecided(String slot, Throwable cause) {
      super('"' + slot + "\" is undecided", cause);
    }
  }

  /** No answer came in time. From a proposal, it also says that nothing was sent. */
  public static final class Unavailable extends VerdictException {
    Unavailable(String message) {
      super(message, null);
    }
  }

  /** The slot was sealed while it had no decision. No proposal has won it, and none ever can. The answer is final. */
  public static final class Sealed extends VerdictException {
    Sealed(String message) {
      super(message, null);
    }
  }

  /** The slot may have been decided, even for this very proposal, but that is no longer known. The answer is final. */
  public static final class Retired extends VerdictException {
    Retired(String message) {
      super(message, null);
    }
  }

  /** The entry after which to append is not the chain's head. Nothing was appended. */
  public static sealed class NotHead extends VerdictException {
    NotHead(String message) {
      super(message, null);
    }
  }

  /** The chain has no such entry yet. */
  public static final class BeyondHead extends NotHead {
    BeyondHead(String message) {
      super(message);
    }
  }

  /** Replicas hold two decisions for the slot, and it gives no answer until an operator settles that. */
  public static final class Conflict extends VerdictException {
    Conflict(String message) {
      super(message, null);
    }
  }

  /** A proposal was sent and not answered, and may win at any time. */
  public static final class OutcomeUnknown extends VerdictException {
    private final Proposal proposal;

    OutcomeUnknown(Proposal proposal, Throwable cause) {
      super("the outcome is unknown: %s; repeat the call for \"%s\" with the same key".formatted(cause.getMessage(), proposal.slot()), cause);
      this.proposal = proposal;
    }

    /** A claim of {@code once} was not answered. A program may make the proposal again, so that is for a slot which is no part of the name's log. */
    OutcomeUnknown(String name, Throwable cause) {
      super("the action has not run, but the outcome of its claim is unknown: %s; call again".formatted(cause.getMessage()), cause);
      proposal = new Proposal(name + "/once/", "");
    }

    /** Returns the proposal with its key. To find out what became of it, propose it again. */
    public Proposal proposal() {
      return proposal;
    }
  }

  /** The name of a {@code once} was claimed for another request. */
  public static final class Mismatch extends VerdictException {
    Mismatch(String message) {
      super(message, null);
    }
  }

  /** Concerns one run of a {@code once}. */
  public abstract static sealed class OfRun extends VerdictException {
    private final long fence;

    private OfRun(long fence, String message, Throwable cause) {
      super("run " + fence + " " + message, cause);
      this.fence = fence;
    }

    /** Returns the run's fencing number. */
    public long fence() {
      return fence;
    }
  }

  /** A run has recorded nothing yet. */
  public static final class InProgress extends OfRun {
    private final String owner;

    InProgress(long fence, String owner, Throwable cause) {
      super(fence, "is in progress, claimed by " + owner + "; ask again, or take over if its owner is dead", cause);
      this.owner = owner;
    }

    /** Says who claimed the run, and when. */
    public String owner() {
      return owner;
    }
  }

  /** A run was claimed, and may have taken effect. The name was sealed before its end was recorded. */
  public static final class Unfinished extends OfRun {
    private final String owner;

    Unfinished(long fence, String owner) {
      super(fence, "was claimed by " + owner + " and may have taken effect, but the name was sealed before its end was recorded", null);
      this.owner = owner;
    }

    /** Says who claimed the run, and when. */
    public String owner() {
      return owner;
    }
  }

  /** A run failed, and that is recorded for good. */
  public static final class Failed extends OfRun {
    private final String reason;

    Failed(long fence, String reason, Throwable cause) {
      super(fence, "failed: " + reason, cause);
      this.reason = reason;
    }

    /** Returns the recorded message. */
    public String reason() {
      return reason;
    }
  }

  /** This call's action declared that nothing happened, and that is recorded. The next call runs the action again. */
  public static final class Released extends OfRun {
    private final String reason;

    Released(long fence, String reason, Throwable cause) {
      super(fence, "did nothing, so the action may run again: " + reason, cause);
      this.reason = reason;
    }

    /** Returns the recorded message. */
    public String reason() {
      return reason;
    }
  }

  /** This call ran the action, and does not know whether its end was recorded. */
  public static final class NotRecorded extends OfRun {
    private final byte[] value;

    NotRecorded(long fence, byte[] value, Throwable cause) {
      super(fence, "has ended, but may not be recorded; call once again to find out", cause);
      this.value = value;
    }

    /** Returns the action's result, or null if it gave none. */
    public byte[] value() {
      return value;
    }
  }

  /** Thrown by an action that knows it has failed for good. Every caller then gets Failed with this message, for ever. */
  public static final class FinalFailure extends VerdictException {
    public FinalFailure(String message) {
      this(message, null);
    }

    public FinalFailure(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** Thrown by an action that knows it had no effect, and can have none later. Its caller gets Released. */
  public static final class NothingHappened extends VerdictException {
    public NothingHappened(String message) {
      this(message, null);
    }

    public NothingHappened(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /**
   * The action ran and may have taken effect, but gave neither a result nor a declaration.
   * Unless it is a ResultLost, nothing is recorded, and the name stays in progress until a takeover. An action may throw this itself.
   */
  public static sealed class Abandoned extends VerdictException {
    public Abandoned(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** A run succeeded, but gave a result that cannot be recorded. Every caller gets this, and the action never runs again. */
  public static final class ResultLost extends Abandoned {
    private final long fence;

    ResultLost(long fence, String reason) {
      super("run " + fence + " has ended and will not be repeated, but its result is lost: " + reason, null);
      this.fence = fence;
    }

    /** Returns the run's fencing number. */
    public long fence() {
      return fence;
    }
  }
}
