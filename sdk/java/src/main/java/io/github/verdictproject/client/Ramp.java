package io.github.verdictproject.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Keeps a burst of requests from beginning all at once. Only the cluster's thread changes it. */
final class Ramp {
  volatile boolean crowded; // some are waiting for their turn
  private final Cluster cluster;
  private final double growth;
  private final long longestTurn;
  private final Map<CompletableFuture<?>, Runnable> waiting = new LinkedHashMap<>(); // by their replies
  private double room;

  /**
   * At first {@code room} may begin at a time, and {@code growth} more for each that has begun. After {@code longestTurn}
   * milliseconds one makes room without an answer, so that slow ones hold up no others for long.
   */
  Ramp(Cluster cluster, double room, double growth, long longestTurn) {
    this.cluster = cluster;
    this.room = room;
    this.growth = growth;
    this.longestTurn = longestTurn;
  }

  /** Runs {@code begin} when its turn comes, unless the request has ended by then. */
  void join(CompletableFuture<?> reply, Runnable begin) {
    waiting.put(reply, begin);
    reply.whenCompleteAsync((result, error) -> waiting.remove(reply), cluster.thread);
    admit();
  }

  private void admit() {
    while (room >= 1 && !waiting.isEmpty()) {
      CompletableFuture<?> reply = waiting.keySet().iterator().next();
      room--;
      CompletableFuture<?> turn = reply.copy();
      Future<?> timer = cluster.after(longestTurn, () -> turn.complete(null));
      turn.whenCompleteAsync((result, error) -> {
        timer.cancel(false);
        room += 1 + growth;
        admit();
      }, cluster.thread);
      waiting.remove(reply).run();
    }
    crowded = !waiting.isEmpty();
  }
}
