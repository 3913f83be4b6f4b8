package io.github.verdictproject.client;

import io.github.verdictproject.client.VerdictException.OutcomeUnknown;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Lets a client record only as many ends of runs at once as are answered promptly. An end competes with its run's renewals for
 * one slot, so those must stop while it is proposed. While it waits here, they go on, and its timeout has not begun.
 */
final class Ends {
  private static final int BYTES_PER_COST = 4 << 10; // a record's cost is counted as a rate limit counts it: 1, and 1 more for each of these
  private static final int LEAST_ROOM = 32; // twice the cost of the largest
  private static final int MAX_JUMPING = 256; // about the bytes of a renewal; larger ends would flood a slow link if they all went out of turn
  private static final int MAX_TRIES = 6; // so often an end gets its timeout while records are being refused for the rate limit
  // Times are in milliseconds.
  private static final double QUICK = 1000; // so soon a record must be answered to make room for more
  private static final double TURN = 6000; // so long one keeps its place without an answer, so that a stopped group does not hold up the others
  private static final double OUTAGE = 10_000; // after so long without an answer all begin, or they would reach their timeouts one after another

  private static final class Place {
    final CompletableFuture<Void> begin = new CompletableFuture<>();
    int cost; // 0 once it has been left
  }

  private final Cluster cluster;
  private final Queue<Place> waiting = new ArrayDeque<>();
  private int open; // in cost
  private int room;
  private double answeredAt; // or when the queue was last idle
  private boolean draining;
  private double growsAt; // set once a rate limit has been met
  private volatile double limitedAt = Double.NEGATIVE_INFINITY;

  Ends(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Calls {@code propose} on this thread, once an end of this size may be proposed. It counts as answered unless that throws.
   * One that is about as small as its run's next renewal goes just before that, in its place.
   */
  <T> T inTurn(int size, double renewalGap, double renewedAt, Supplier<T> propose) {
    int cost = 1 + size / BYTES_PER_COST;
    Place place = join(cost);
    if (renewalGap > 0 && size <= MAX_JUMPING && !place.begin.isDone()) {
      Future<?> jump = cluster.after(Math.max(renewedAt + 0.9 * renewalGap - Cluster.now(), 0), () -> begin(place));
      place.begin.thenRun(() -> jump.cancel(false));
    }
    Threads.awaitThroughInterrupts(place.begin);
    double began = Cluster.now();
    Future<?> lapse = cluster.after(TURN, () -> lapse(place, size));
    try {
      T answer = persist(propose);
      noteAnswer(cost, Cluster.now() - began < (renewalGap > 0 ? Math.min(QUICK, renewalGap) : QUICK));
      return answer;
    } finally {
      lapse.cancel(false);
      leave(place);
    }
  }

  /**
   * Takes note that a record was refused for the rate limit.
   * A node holds that refusal for a second or two, in which later ends would use up the rate again. So none begins until the open ones have left.
   */
  synchronized void slowDown() {
    draining = true;
    room = LEAST_ROOM / 2;
    growsAt = Cluster.now() + TURN;
    limitedAt = Cluster.now();
  }

  /** Under a rate limit, a timeout is no sign of an outage. */
  private <T> T persist(Supplier<T> propose) {
    for (int tries = 1; ; tries++) {
      try {
        return propose.get();
      } catch (Unavailable | OutcomeUnknown e) {
        if (tries == MAX_TRIES || Cluster.now() >= limitedAt + TURN) {
          throw e;
        }
      }
    }
  }

  private synchronized Place join(int cost) {
    if (open == 0) {
      room = LEAST_ROOM;
      growsAt = 0;
      answeredAt = Cluster.now();
    }
    var place = new Place();
    place.cost = cost;
    waiting.add(place);
    admit();
    return place;
  }

  private synchronized void noteAnswer(int cost, boolean quick) {
    answeredAt = Cluster.now();
    if (!quick) {
      room = Math.max(room - (cost + 1) / 2, Math.min(room, LEAST_ROOM));
    } else if (!waiting.isEmpty() && growsAt == 0) {
      room += (cost + 1) / 2;
    } else if (!waiting.isEmpty() && answeredAt >= growsAt) {
      room *= 2;
      growsAt = answeredAt + TURN;
    }
  }

  private synchronized void lapse(Place place, int size) {
    if (size <= MAX_JUMPING && place.cost > 0 && !waiting.isEmpty() && growsAt == 0) { // it has not filled the link, so its group may be stopped
      room++;
    }
    leave(place);
  }

  private synchronized void leave(Place place) {
    open -= place.cost;
    place.cost = 0;
    admit();
  }

  private void admit() {
    draining &= open > 0;
    while (!waiting.isEmpty() && (!draining && open + waiting.peek().cost <= room || Cluster.now() >= answeredAt + OUTAGE)) {
      begin(waiting.peek());
    }
  }

  private synchronized void begin(Place place) {
    if (waiting.remove(place)) {
      open += place.cost;
      place.begin.complete(null);
    }
  }
}
