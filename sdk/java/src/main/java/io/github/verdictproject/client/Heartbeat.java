package io.github.verdictproject.client;

import static io.github.verdictproject.client.Cluster.NEVER;
import static io.github.verdictproject.client.Cluster.now;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Node.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Shows the nodes that a client's runs are alive. It beats only while a number has been held for a third of its lease,
 * so short runs cause none. It has the thread and the connections of its Cluster to itself.
 */
final class Heartbeat {
  private static final int BEATS_PER_LEASE = 3;
  private static final int MAX_OPEN = 8;
  private static final int MAX_RANGES = 2000; // always fit into one beat
  // Times are in milliseconds.
  private static final double LEAST_GAP = 20; // an unanswered beat is followed by another after a twelfth of the lease, within these bounds
  private static final double LONGEST_GAP = 250;
  private static final double TIMEOUT = 3000;

  private record Holding(double since, double lease) {}

  final Cluster cluster;
  private final Map<Long, Holding> held = new LinkedHashMap<>(); // in rising order
  private String id;
  private long last; // of the numbers
  private double answered = -NEVER; // when the latest answered beat was sent
  private int open;
  private double due = NEVER;
  private Future<?> timer = CompletableFuture.completedFuture(null);

  Heartbeat(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns a number, which is in every beat until it is let go. */
  synchronized long hold(double lease) {
    id = id == null ? Proposal.drawKey() : id;
    held.put(++last, new Holding(now(), lease));
    cluster.connect(); // the action may leave no free descriptor
    wakeBy(now() + lease / BEATS_PER_LEASE);
    return last;
  }

  synchronized String nameOf(long number) {
    return id + "." + number;
  }

  synchronized void letGo(long number) {
    held.remove(number);
    if (held.isEmpty()) { // a timer would keep the thread
      timer.cancel(false);
      due = NEVER;
    }
  }

  synchronized void close() {
    cluster.close();
    timer.cancel(false);
  }

  private void wakeBy(double time) {
    if (time < due && !cluster.closed) {
      timer.cancel(false);
      due = time;
      timer = cluster.after(time - now(), this::wake);
    }
  }

  private synchronized void wake() {
    due = NEVER;
    double now = now();
    double next = NEVER;
    double gap = LONGEST_GAP;
    for (Holding each : held.values()) {
      next = Math.min(next, Math.max(each.since, answered) + each.lease / BEATS_PER_LEASE);
      gap = Math.min(gap, Math.max(each.lease / 12, LEAST_GAP));
    }
    boolean isDue = next <= now + LEAST_GAP / 4;
    wakeBy(isDue ? now + gap : next);
    if (isDue && open < MAX_OPEN) {
      send(now);
    }
  }

  private void send(double now) {
    List<String> ranges = new ArrayList<>();
    long first = 0;
    for (long number : held.keySet()) {
      first = held.containsKey(number - 1) ? first : number;
      if (!held.containsKey(number + 1)) {
        ranges.add(first + "-" + number);
      }
    }
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (int i = 0; i < ranges.size(); i += MAX_RANGES) {
      byte[] body = String.join(",", ranges.subList(i, Math.min(i + MAX_RANGES, ranges.size()))).getBytes(UTF_8);
      var beat = new Request("POST", Cluster.BEAT_PATH + id, Map.of("Content-Type", "text/plain"), body, 0);
      all = all.thenCombine(cluster.new Limit(now + TIMEOUT).ask(beat), (others, reply) -> others && reply.error() == null);
    }
    open++;
    all.whenComplete((isAnswered, error) -> ended(error == null && isAnswered ? now : -NEVER));
  }

  private synchronized void ended(double sent) {
    open--;
    answered = Math.max(answered, sent);
  }
}
