package io.github.verdictproject.client;

import io.github.verdictproject.client.VerdictException.Invalid;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the one cluster whose answers a client takes. docs/clients.md gives the rule and its reasons. Only the
 * cluster's thread uses it.
 */
final class Binding {
  // Times are in milliseconds.
  private static final double GRACE = 250; // for the other endpoints, once most agree
  private static final double SLOW_FAILURE = 1000; // one that takes this long is most likely some timer's, and counts as silence

  String cluster; // empty until it is chosen
  String trouble; // why no call may be made, or null

  private final List<String> endpoints;
  private final boolean pinned;
  private final Map<String, String> named = new HashMap<>(); // by endpoint: the cluster that it named last, or "" if it has only failed
  private final Set<String> refusing = new HashSet<>(); // those whose last failure was their own, and came at once
  private double due = Double.POSITIVE_INFINITY;

  Binding(List<String> endpoints, String pin) {
    if (!pin.matches("([0-9a-f]{32})?")) {
      throw new Invalid("a cluster's id is 32 hex digits in lower case; copy it from the cluster file");
    }
    this.endpoints = endpoints;
    cluster = pin;
    pinned = !pin.isEmpty();
  }

  boolean leadsHome(String endpoint) {
    return !cluster.isEmpty() && cluster.equals(named.get(endpoint));
  }

  /** Of the failures to connect, only a refusal is the endpoint's own. The others come from this machine, a router or a resolver. */
  private static boolean isItsOwn(Throwable error) {
    if (!(error instanceof ConnectException)) {
      return error instanceof IOException && !(error instanceof HttpTimeoutException);
    }
    // The HttpClient wraps them all in a ConnectException. After a refusal, it may try again on the channel that it has closed.
    return error.getCause() == null || error.getCause() instanceof ClosedChannelException
        || error.getCause() instanceof ConnectException && isItsOwn(error.getCause());
  }

  /** The error is null if the fault was in a reply. */
  void noteFailure(String endpoint, Throwable error, double took) {
    if ((error == null || isItsOwn(error)) && took < SLOW_FAILURE) {
      refusing.add(endpoint);
    } else {
      refusing.remove(endpoint);
    }
    note(endpoint, "");
  }

  /** Returns why the cluster that has been named cannot be chosen, if a silent endpoint is the reason, or else null. */
  String doubt() {
    if (!cluster.isEmpty() || answered().isEmpty()) {
      return null;
    }
    String id = named.get(answered().get(0));
    List<String> silent = endpoints.stream().filter(e -> !named.containsKey(e) || named.get(e).isEmpty() && !refusing.contains(e)).toList();
    if (silent.isEmpty() || 2 * named.values().stream().filter(id::equals).count() > endpoints.size()) {
      return null;
    }
    return silent.get(0) + " is silent, and may lead to another cluster than " + id + "; correct the endpoints, or name the right cluster in VERDICT_CLUSTER";
  }

  /** Records the cluster that an endpoint has named, or with "" that it has failed to name one. */
  void note(String endpoint, String id) {
    if (named.containsKey(endpoint) && (id.isEmpty() || id.equals(named.get(endpoint)))) {
      return;
    }
    if (cluster.isEmpty() && "".equals(named.get(endpoint))) { // an outage has ended, perhaps for the others too
      named.values().removeIf(String::isEmpty);
    }
    named.put(endpoint, id);
    List<String> answered = answered();
    if (!answered.isEmpty()) {
      due = Math.min(due, Cluster.now() + (named.size() == endpoints.size() ? 0 : 2 * answered.size() > endpoints.size() ? GRACE : Double.POSITIVE_INFINITY));
      trouble = disagreement(answered);
    }
  }

  private List<String> answered() {
    return named.keySet().stream().filter(endpoint -> !named.get(endpoint).isEmpty()).toList();
  }

  private String disagreement(List<String> answered) {
    String expected = cluster.isEmpty() ? named.get(answered.get(0)) : cluster;
    List<String> others = answered.stream().filter(endpoint -> !named.get(endpoint).equals(expected)).toList();
    boolean confirmed = pinned ? others.size() < endpoints.size() : !cluster.isEmpty() && 2 * (answered.size() - others.size()) > endpoints.size();
    if (confirmed || others.isEmpty()) {
      return null;
    }
    return "an endpoint leads to the wrong cluster: " + others.get(0) + " belongs to cluster " + named.get(others.get(0)) + ", and "
        + (cluster.isEmpty() ? answered.get(0) : "this client") + " to " + expected
        + "; correct the endpoints, or name the right cluster in VERDICT_CLUSTER";
  }

  void chooseIfDue() {
    if (cluster.isEmpty() && trouble == null && Cluster.now() >= due && doubt() == null) {
      cluster = named.get(answered().get(0));
    }
  }
}
