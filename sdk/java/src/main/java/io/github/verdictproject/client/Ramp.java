package io.github.verdictproject.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Keeps a burst of requests from beginning all at once. Only the cluster's thread changes it. */
final class Ramp {
  volatile boolean crowded; // some are waiting for their turn
  private final Cluster cluster;
  private final double growth;
  private final long turn;
  private final Map<CompletableFuture<?>, Runnable> waiting = new LinkedHashMap<>(); // by their replies
  private double room;
  private int open;
  private int openBefore; // when this turn began
  private boolean inTurn;

  /**
   * In each {@code turn}, in milliseconds, the open requests may grow by {@code room}, and that by {@code growth} for each that has begun.
   * One that ends gives its place to the next. Only the rise is limited, so a distant client gets as many as it needs.
   */
  Ramp(Cluster cluster, double room, double growth, long turn) {
    this.cluster = cluster;
    this.room = room;
    this.growth = growth;
    this.turn = turn;
  }

  /** Runs {@code begin} when its turn comes, unless the request has ended by then. */
  void join(CompletableFuture<?> reply, Runnable begin) {
    waiting.put(reply, begin);
    reply.whenCompleteAsync((result, error) -> {
      if (waiting.remove(reply) == null) {
        open--;
      }
      admit();
    }, cluster.thread);
    admit();
  }

  private void admit() {
    if (!inTurn && !waiting.isEmpty()) {
      inTurn = true;
      openBefore = open;
      cluster.after(turn, () -> {
        inTurn = false;
        admit();
      });
    }
    while (open + 1 <= openBefore + room && !waiting.isEmpty()) {
      room += growth;
      open++;
      waiting.remove(waiting.keySet().iterator().next()).run();
    }
    crowded = !waiting.isEmpty();
  }
}
