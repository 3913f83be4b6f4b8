package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A rate limit is one for all of a client's calls. So while nodes shed them, the others wait for the records of {@code once}. */
final class Urgency {
  private static final double SHED_MEMORY = 2000; // milliseconds for which a 429 counts; longer than a node holds one
  private static final String RECORD_PREFIX = "once/2 ";

  private final AtomicInteger openRecords = new AtomicInteger();
  private volatile double shedAt = -Cluster.NEVER;

  static boolean isRecord(byte[] value) {
    return new String(value, 0, Math.min(value.length, RECORD_PREFIX.length()), ISO_8859_1).equals(RECORD_PREFIX);
  }

  void noteRecord(CompletableFuture<?> reply) {
    openRecords.incrementAndGet();
    reply.whenComplete((value, error) -> openRecords.decrementAndGet());
  }

  void noteShed() {
    shedAt = Cluster.now();
  }

  boolean holdsOthersBack() {
    return openRecords.get() > 0 && Cluster.now() < shedAt + SHED_MEMORY;
  }
}
