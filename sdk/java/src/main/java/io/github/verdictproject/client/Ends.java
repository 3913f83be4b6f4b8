package io.github.verdictproject.client;

import io.github.verdictproject.client.Cluster.Reply;
import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Lets the ends of runs take turns. More at once would fill a slow link, on which the heartbeat must get through. */
final class Ends {
  private static final int WINDOW = 128 << 10; // bytes in flight
  private static final int OVERHEAD = 512; // what an end weighs beyond its body
  private static final double TIMEOUT = 10_000; // milliseconds
  private static final int MAX_TRIES = 6; // so often an end gets its timeout while the nodes shed ends

  private record Place(int weight, CompletableFuture<Void> turn) {}

  final Cluster cluster;
  private final Queue<Place> waiting = new ArrayDeque<>();
  private int open; // in weight
  private volatile double movedAt; // when an end was last answered, or none was open

  Ends(Cluster cluster) {
    this.cluster = cluster;
  }

  /** An interrupt must not keep work that is done from being recorded, so it is only passed on. */
  Reply send(Request end) {
    var place = new Place(OVERHEAD + end.body().length, new CompletableFuture<>());
    join(place);
    Threads.awaitThroughInterrupts(place.turn);
    try {
      for (int tries = 1; ; tries++) {
        double began = Cluster.now();
        CompletableFuture<Reply> call = cluster.new Limit(began + TIMEOUT).ask(end);
        Threads.awaitThroughInterrupts(call);
        Reply reply = VerdictClient.resultOf(call);
        if (!(reply.error() instanceof Unavailable)) {
          movedAt = Cluster.now();
          return reply;
        }
        if (tries == MAX_TRIES || cluster.shedAt < began) {
          return reply;
        }
      }
    } finally {
      leave(place);
    }
  }

  private synchronized void join(Place place) {
    if (open == 0) {
      movedAt = Cluster.now();
    }
    waiting.add(place);
    admit();
  }

  private synchronized void leave(Place place) {
    open -= place.weight;
    admit();
  }

  /** In an outage all go ahead, or they would reach their timeouts one after another. */
  private void admit() {
    boolean isOutage = Cluster.now() >= Math.max(movedAt, cluster.shedAt) + TIMEOUT;
    while (!waiting.isEmpty() && (isOutage || open + waiting.peek().weight <= WINDOW)) {
      open += waiting.peek().weight;
      waiting.remove().turn.complete(null);
    }
  }
}
