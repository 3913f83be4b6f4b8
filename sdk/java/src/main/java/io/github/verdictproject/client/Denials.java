package io.github.verdictproject.client;

/**
 * Counts the connections in a row on which one address has not known the credential. The address may be a balancer's,
 * and lead to the one node that is late to learn of it.
 */
final class Denials {
  private static final int REDIALS = 6;
  private static final double COUNT_LASTS = 10_000; // milliseconds

  boolean wantsRedial;
  private int redials;
  private double until;

  /** Counts a 401, and says whether other connections have had their chance. */
  boolean isFinal() {
    if (Cluster.now() >= until) {
      clear();
    }
    if (!wantsRedial && redials < REDIALS) {
      wantsRedial = true;
      redials++;
      until = Cluster.now() + COUNT_LASTS;
    }
    return !wantsRedial;
  }

  void clear() {
    wantsRedial = false;
    redials = 0;
  }
}
