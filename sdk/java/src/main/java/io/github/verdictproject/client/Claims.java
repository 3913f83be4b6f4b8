package io.github.verdictproject.client;

import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.Unavailable;

/**
 * A client's claims, from when they are sent until they are answered or withdrawn. A call that leaves without the answer to
 * its claim has run nothing, and only it can know that. So the client withdraws the claim in the background.
 */
final class Claims {
  private static final int MAX_WITHDRAWALS = 10_000; // at once
  // Times are in milliseconds.
  private static final double WITHDRAWAL_TIMEOUT = 30_000;
  private static final double CLOSE_GRACE = 5000;

  private final Cluster cluster;
  private int open;
  private int withdrawing;
  volatile boolean closing;

  Claims(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Takes note of a claim that is about to be sent. {@link #settle} must follow. */
  synchronized void open() {
    if (closing) {
      throw new Unavailable("the client is closed");
    }
    open++;
  }

  synchronized void settle() {
    open--;
    notifyAll();
  }

  synchronized void withdraw(Request withdrawal) {
    if (withdrawing < MAX_WITHDRAWALS) {
      open++;
      withdrawing++;
      cluster.new Limit(Cluster.now() + WITHDRAWAL_TIMEOUT).ask(withdrawal).whenComplete((reply, error) -> forget()); // nobody is left to tell
    }
  }

  private synchronized void forget() {
    withdrawing--;
    settle();
  }

  /** Lets no more claims begin, and gives the open ones some time. The interrupt that has ended a call must not cut that short. */
  synchronized void close() {
    closing = true;
    boolean interrupted = false;
    for (double deadline = Cluster.now() + CLOSE_GRACE; open > 0 && Cluster.now() < deadline; ) {
      try {
        wait(Math.max((long) (deadline - Cluster.now()), 1));
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
