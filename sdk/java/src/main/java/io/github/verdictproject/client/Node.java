package io.github.verdictproject.client;

import static io.github.verdictproject.client.Cluster.now;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** One node of the cluster: its connection, and what the client knows of its health. Only the cluster's thread uses it. */
final class Node {
  // Times are in milliseconds.
  private static final long ATTEMPT_TIMEOUT = 3000; // a running node answers within 2 s
  private static final long CONNECT_TIMEOUT = 10_000; // a new JVM that is short of processor time needs seconds
  static final long PROBE_INTERVAL = 250;
  private static final int DISTANCE_PROBES = 4; // the first includes a handshake, so it says little about distance
  private static final double NEARBY = 5; // differences in distance well below this do not matter

  /** The node may hold a request for {@code hold}. A GET has a null body. */
  record Request(String method, String path, Map<String, String> headers, byte[] body, long hold) {}

  boolean up; // it answered the last probe, and no connection has broken since
  boolean suspect;
  String trouble = "no node has answered";

  private final Cluster cluster;
  private final String address;
  private final Credentials credentials;
  private final Set<CompletableFuture<?>> exchanges = new HashSet<>();
  private HttpClient http;
  private int inFlight;
  private int probes; // that were answered on this HttpClient
  private double distance = Double.POSITIVE_INFINITY;
  private double nextProbe;

  Node(Cluster cluster, String address, Credentials credentials) {
    this.cluster = cluster;
    this.address = address;
    this.credentials = credentials;
  }

  double cost() {
    return (inFlight + 1 + Math.random()) * (distance + NEARBY);
  }

  void probeIfDue() {
    double began = now();
    if (up && !suspect && probes >= DISTANCE_PROBES || began < nextProbe) {
      return;
    }
    nextProbe = Double.POSITIVE_INFINITY;
    if (http == null) {
      // In plain text the JDK reaches HTTP/2 only by an upgrade, which nodes do not offer.
      var builder = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).connectTimeout(Duration.ofMillis(CONNECT_TIMEOUT));
      http = (credentials.tls() == null ? builder.version(HttpClient.Version.HTTP_1_1) : builder.sslContext(credentials.tls())).build();
    }
    send(new Request("GET", "/readyz", Map.of(), null, 0), Double.POSITIVE_INFINITY, response -> {
      nextProbe = now() + PROBE_INTERVAL;
      if (response != null) {
        up = true;
        suspect = response.statusCode() != 200;
        distance = Math.min(distance, now() - began);
        probes++;
      } else if (now() - began >= ATTEMPT_TIMEOUT) {
        close(); // the JDK replaces a connection that breaks, but not one that is silent
      }
    });
  }

  /** Sends a request, and later calls {@code ended}, with null if no response came. Returns what cancels it. */
  Runnable send(Request request, double timeLeft, Consumer<HttpResponse<byte[]>> ended) {
    var builder = HttpRequest.newBuilder(URI.create((credentials.tls() == null ? "http://" : "https://") + address + request.path));
    if (request.body != null) {
      builder.method(request.method, BodyPublishers.ofByteArray(request.body));
    }
    request.headers.forEach(builder::header);
    if (credentials.token() != null) {
      builder.header("Authorization", "Bearer " + credentials.token());
    }
    long timeout = probes == 0 ? CONNECT_TIMEOUT : ATTEMPT_TIMEOUT + request.hold;
    if (timeLeft < timeout) {
      builder.header("Verdict-Timeout", (long) Math.ceil(timeLeft) + "ms");
    }

    int load = request.hold > 0 ? 0 : 1;
    var exchange = http.sendAsync(builder.build(), BodyHandlers.ofByteArray());
    var timer = cluster.after(timeout, () -> exchange.cancel(true)); // the JDK's own timeout does not cover the body
    inFlight += load;
    exchanges.add(exchange);
    exchange.whenCompleteAsync((response, error) -> {
      inFlight -= load;
      timer.cancel(false);
      if (!exchanges.remove(exchange)) {
        return;
      }
      if (error != null) {
        up = false;
        trouble = address + ": " + (error instanceof CompletionException ? error.getCause() : error);
      }
      ended.accept(response);
    }, cluster.thread);
    return () -> {
      exchanges.remove(exchange);
      exchange.cancel(true);
    };
  }

  /** Java 17 cannot close a connection, but does so once its HttpClient has been collected. */
  void close() {
    up = false;
    exchanges.forEach(exchange -> exchange.cancel(true));
    http = null;
    probes = 0;
  }
}
