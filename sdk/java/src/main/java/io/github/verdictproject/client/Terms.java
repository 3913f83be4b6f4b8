package io.github.verdictproject.client;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The terms that a client holds, and the clock of their leases. {@link System#nanoTime} and the timers stand still while the machine is
 * suspended, but the nodes go on counting.
 */
final class Terms {
  // Times are in milliseconds.
  private static final long WAKE_CHECK = 100; // how soon after a suspension a lapsed term ends
  private static final double LEAST_JUMP = 20; // of the wall clock, which then may have counted a suspension
  private static final double FIRST_AHEAD = uptimeAhead();
  private static double wallAhead = System.currentTimeMillis() - Cluster.now();
  private static double slept;

  private final Cluster lane;
  private final Map<CompletableFuture<Void>, Runnable> held = new ConcurrentHashMap<>();
  private Future<?> timer;

  Terms(Cluster lane) {
    this.lane = lane;
  }

  /** Linux's uptime counts suspension, and no setting of the clock. Elsewhere the wall clock decides, and to put it forward ends a term early. */
  private static double uptimeAhead() {
    try (var file = new FileInputStream("/proc/uptime")) {
      return Double.parseDouble(new String(file.readAllBytes(), StandardCharsets.US_ASCII).split(" ")[0]) * 1000 - Cluster.now();
    } catch (IOException | NumberFormatException e) {
      return Double.NaN;
    }
  }

  /** Returns the time by a clock that counts suspension. It reads the uptime only if the wall clock has jumped. */
  static synchronized double leaseTime() {
    double jump = System.currentTimeMillis() - Cluster.now() - wallAhead;
    if (Math.abs(jump) >= LEAST_JUMP) {
      double measured = uptimeAhead() - FIRST_AHEAD;
      wallAhead += jump;
      slept = Math.max(slept, Double.isNaN(measured) ? slept + jump : measured);
    }
    return Cluster.now() + slept;
  }

  /** Runs {@code check}, which ends the term if it has lapsed, until the term is over. One timer serves all terms. */
  synchronized void add(CompletableFuture<Void> over, Runnable check) {
    if (held.isEmpty()) {
      timer = lane.thread.scheduleWithFixedDelay(() -> held.values().forEach(Runnable::run), WAKE_CHECK, WAKE_CHECK, TimeUnit.MILLISECONDS);
    }
    held.put(over, check);
    over.thenRun(() -> remove(over));
  }

  private synchronized void remove(CompletableFuture<Void> over) {
    held.remove(over);
    if (held.isEmpty()) {
      timer.cancel(false); // which would keep the thread
    }
  }

  void end() {
    held.keySet().forEach(over -> over.complete(null));
  }
}
