package io.github.verdictproject.client;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Keeps a burst of requests from beginning all at once. Only the cluster's thread changes it. */
final class Ramp {
  volatile boolean crowded; // some are waiting for their turn
  private final Cluster cluster;
  private final double growth;
  private final long turn;
  private final int plenty;
  private final Map<CompletableFuture<?>, Runnable> waiting = new LinkedHashMap<>(); // by their replies
  private final Map<CompletableFuture<?>, Runnable> refused = new LinkedHashMap<>(); // these wait too
  private final Set<CompletableFuture<?>> recent = new HashSet<>(); // those that are open, and began in this turn
  private double room;
  private double slowUntil = Double.NEGATIVE_INFINITY;
  private int open;
  private int openBefore; // when this turn began
  private boolean inTurn;
  private boolean refusedWentLast;

  /**
   * In each {@code turn}, in milliseconds, the open requests may grow by {@code room}, and that by {@code growth} for each that has begun.
   * One that ends gives its place to the next. Only the rise is limited, so a distant client gets as many as it needs.
   * While {@code plenty} are open it is as after {@link #slowDown}, which still lets some pass those that are stuck.
   */
  Ramp(Cluster cluster, double room, double growth, long turn, int plenty) {
    this.cluster = cluster;
    this.room = room;
    this.growth = growth;
    this.turn = turn;
    this.plenty = plenty;
  }

  /**
   * Runs {@code begin} when its turn comes, unless the request has ended by then.
   * Requests that were refused before alternate with the others, so that neither kind can keep the other out.
   */
  void join(CompletableFuture<?> reply, Runnable begin, boolean wasRefused) {
    var queue = wasRefused ? refused : waiting;
    queue.put(reply, begin);
    reply.whenCompleteAsync((result, error) -> {
      if (queue.remove(reply) == null) {
        open--;
        recent.remove(reply);
      }
      admit();
    }, cluster.thread);
    admit();
  }

  /**
   * Until then only a request that ends within its own turn gives its place to the next. Under a rate limit more places
   * would only bring more refusals, whose retries would keep the queue full and the places growing.
   */
  void slowDown(double until) {
    slowUntil = until;
  }

  private int roomTaken() {
    return Cluster.now() < slowUntil || open >= plenty ? recent.size() : open - openBefore;
  }

  private boolean someWait() {
    return !waiting.isEmpty() || !refused.isEmpty();
  }

  private void admit() {
    if (!inTurn && someWait()) {
      inTurn = true;
      openBefore = open;
      recent.clear();
      cluster.after(turn, () -> {
        inTurn = false;
        admit();
      });
    }
    while (roomTaken() + 1 <= room && someWait()) {
      room += growth;
      open++;
      refusedWentLast = waiting.isEmpty() || (!refused.isEmpty() && !refusedWentLast);
      var queue = refusedWentLast ? refused : waiting;
      var next = queue.keySet().iterator().next();
      recent.add(next);
      queue.remove(next).run();
    }
    crowded = someWait();
  }
}
