package io.github.verdictproject.client;

import io.github.verdictproject.client.VerdictException.OutcomeUnknown;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A client's claims, from when they are proposed until they are answered or released.
 *
 * <p>A call that leaves without the answer to its claim has run nothing, and only it can know that. So the client releases
 * the claim in the background. It never releases a takeover: the run before that may have taken effect, and a release would
 * let a caller who has asked for no takeover run the action again.
 */
final class Claims {
  private static final int MAX_RELEASES = 10_000; // at once
  // Times are in milliseconds.
  private static final double RELEASE_TIMEOUT = 30_000;
  private static final double CLOSE_GRACE = 5000;

  private int open;
  private int releasing;
  private volatile boolean closing;

  /** Proposes a claim. If the action may not begin though the claim may win, it is released. The slot after it is {@code next}. */
  Decision propose(VerdictClient client, Proposal claim, String next, String release) {
    begin();
    boolean unused = false;
    try {
      Decision decision = client.propose(claim);
      unused = decision.won() && closing; // a closed client could record no result
      if (unused) {
        throw new Unavailable("the client is closed");
      }
      return decision;
    } catch (OutcomeUnknown e) {
      unused = true;
      throw e;
    } finally {
      if (unused && takePlace()) {
        release(client, claim, next, release).whenComplete((decision, error) -> end(1)); // nobody is left to tell
      } else {
        end(0);
      }
    }
  }

  /** First offers the release for the claim's own slot, so that a claim which is still on its way can never win. */
  private static CompletableFuture<Decision> release(VerdictClient client, Proposal claim, String next, String release) {
    double deadline = Cluster.now() + RELEASE_TIMEOUT;
    Function<Proposal, CompletableFuture<Decision>> propose = each -> client.withTimeout(Duration.ofMillis((long) (deadline - Cluster.now()))).proposeAsync(each);
    return CompletableFuture.completedFuture(claim.slot()).thenCompose(slot -> propose.apply(new Proposal(slot, release))).thenCompose(first -> {
      if (!Arrays.equals(first.value(), claim.value())) {
        return CompletableFuture.completedFuture(first);
      }
      // Another call of this process may have sent the same bytes, and be running its action. Only the key tells.
      return propose.apply(claim).thenCompose(own -> own.won() ? propose.apply(new Proposal(next, release)) : CompletableFuture.completedFuture(own));
    });
  }

  private synchronized void begin() {
    if (closing) {
      throw new Unavailable("the client is closed");
    }
    open++;
  }

  private synchronized boolean takePlace() {
    boolean hasRoom = releasing < MAX_RELEASES;
    releasing += hasRoom ? 1 : 0;
    return hasRoom;
  }

  private synchronized void end(int releases) {
    releasing -= releases;
    open--;
    notifyAll();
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
