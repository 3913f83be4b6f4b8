package io.github.verdictproject.client;

import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.Denied;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A client's claims, from when they are sent until they are answered, and its debts. Only the client knows that a claim's action has
 * not run, or what that has given. A debt is a withdrawal, or an end whose caller has stopped waiting. It is tried for as long as the
 * client lives, and none is dropped. Memory is bounded at the other end: while the client owes too much, it claims nothing more.
 */
final class Claims {
  // A debt weighs its body's bytes and the overhead.
  private static final int OVERHEAD = 2 << 10;
  private static final int WINDOW = 128 << 10;
  private static final long MUCH_OWED = 64 << 20;
  private static final long MAX_OWED = 256 << 20;
  // Times are in milliseconds.
  private static final double TIMEOUT = 10_000; // of one try
  private static final double PAUSE = 1000; // after one that has failed
  private static final double CLOSE_GRACE = 5000;

  /** {@code letGo} ends the run's heartbeat, which keeps rivals from taking over work that is done. */
  private record Debt(Request request, Runnable letGo) {
    int weight() {
      return OVERHEAD + request.body().length;
    }
  }

  private final Cluster cluster;
  private final Deque<Debt> debts = new ArrayDeque<>();
  private int open;
  private long owed; // in weight
  private int flying; // likewise
  volatile boolean closing;

  Claims(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Says whether a request has got no answer, or was refused for a credential that may yet be renewed. */
  static boolean mayPassLater(Throwable error) {
    return error instanceof Unavailable || error instanceof Denied;
  }

  /** If so, a name is looked at before it is claimed. That leaves no debt, so a stopped group does not lock out other names. */
  synchronized boolean owesMuch() {
    return owed >= MUCH_OWED;
  }

  /** Takes note of a claim that is about to be sent. {@link #settle} must follow. */
  synchronized void open() {
    if (closing) {
      throw new Unavailable("the client is closed");
    }
    if (owed >= MAX_OWED) {
      throw new Unavailable("this client has too many results and withdrawals still to record, so it has claimed nothing");
    }
    open++;
  }

  /** Has a close wait for an end that is on its way. {@link #settle} must follow. */
  synchronized void hold() {
    open++;
  }

  synchronized void settle() {
    open--;
    notifyAll();
  }

  synchronized void owe(Request request, Runnable letGo) {
    var debt = new Debt(request, letGo);
    open++;
    owed += debt.weight();
    debts.addFirst(debt);
    pay();
  }

  private void pay() {
    while (!debts.isEmpty() && flying + debts.peek().weight() <= WINDOW) {
      Debt debt = debts.remove();
      flying += debt.weight();
      cluster.new Limit(Cluster.now() + TIMEOUT).ask(debt.request)
          .whenCompleteAsync((reply, failure) -> ended(debt, failure == null ? reply.error() : new Unavailable("the client has failed")), cluster.thread);
    }
  }

  private void ended(Debt debt, VerdictException error) {
    boolean isUnpaid = mayPassLater(error) && !cluster.closed;
    if (!isUnpaid || error instanceof Denied) {
      debt.letGo.run();
    }
    cluster.after(isUnpaid ? PAUSE : 0, () -> makeRoom(debt, isUnpaid));
  }

  private synchronized void makeRoom(Debt debt, boolean isUnpaid) {
    flying -= debt.weight();
    if (isUnpaid) {
      debts.add(debt); // at the back, so that a stopped group keeps out no other
    } else {
      owed -= debt.weight();
      settle();
    }
    pay();
  }

  /** Lets no more claims begin, and gives the open ones and the debts some time. The interrupt that has ended a call must not cut that short. */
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
