package io.github.verdictproject.client;

import static io.github.verdictproject.client.Cluster.NEVER;
import static io.github.verdictproject.client.Cluster.now;

import io.github.verdictproject.client.Settings.Place;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/**
 * One HOST:PORT. Each address of the host is a node of its own, so one that fails is passed over like any other. Only the
 * cluster's thread uses it.
 *
 * <p>The JDK's HttpClient connects only to a name's first address, and takes no name with an underscore or a last dot. In
 * those cases the URL has the address, and the certificate is still checked against the name.
 */
final class Endpoint {
  private static final double LOOKUP_INTERVAL = 1000; // milliseconds, for a name of which some addresses serve, and some do not

  final Place place;
  final List<Node> nodes = new ArrayList<>();
  private final Cluster cluster;
  private InetAddress first;
  private double lookedUp = -NEVER; // NEVER while no other lookup is to begin
  private String lookupTrouble = "the resolver has not answered";

  Endpoint(Cluster cluster, Place place) {
    this.cluster = cluster;
    this.place = place;
  }

  /** Replaces connections that were made with older files, probes, and looks the name up again if an address does not serve. */
  void tend() {
    int serving = 0;
    for (int i = 0; i < nodes.size(); i++) {
      if (nodes.get(i).isOutdated()) {
        nodes.set(i, nodeAt(nodes.get(i).ip)).retire();
      }
      nodes.get(i).probeIfDue();
      serving += serves(nodes.get(i)) ? 1 : 0;
    }
    if (serving < Math.max(nodes.size(), 1) && now() >= lookedUp + (serving > 0 ? LOOKUP_INTERVAL : Node.PROBE_INTERVAL)) {
      Threads.daemon("verdict resolver", this::lookUp).start();
      lookedUp = NEVER;
    }
  }

  private static boolean serves(Node node) {
    return node.usable() && !node.suspect;
  }

  private void lookUp() {
    try {
      List<InetAddress> addresses = List.of(InetAddress.getAllByName(place.host()));
      cluster.thread.execute(() -> found(addresses));
    } catch (UnknownHostException | RuntimeException | Error e) { // the known addresses stay
      cluster.thread.execute(() -> {
        lookedUp = now();
        lookupTrouble = e.toString();
      });
    }
  }

  private void found(List<InetAddress> addresses) {
    lookedUp = place.isAddress() ? NEVER : now();
    first = addresses.get(0);
    for (Node node : List.copyOf(nodes)) {
      if (!serves(node) && !(addresses.contains(node.ip) && node.origin.equals(originOf(node.ip)))) {
        node.retire();
        nodes.remove(node);
      }
    }
    for (InetAddress ip : addresses) {
      if (!cluster.closed && nodes.stream().noneMatch(node -> node.ip.equals(ip))) {
        Node node = nodeAt(ip);
        nodes.add(node);
        node.probeIfDue();
      }
    }
  }

  private Node nodeAt(InetAddress ip) {
    return new Node(cluster, this, ip, originOf(ip));
  }

  private String originOf(InetAddress ip) {
    String scheme = cluster.settings.trust() == null ? "http://" : "https://";
    if (ip.equals(first) && !serverNames(place.host()).isEmpty() && URI.create(scheme + place).getHost() != null) {
      return scheme + place;
    }
    return scheme + (ip instanceof Inet6Address ? "[" + ip.getHostAddress() + "]" : ip.getHostAddress()) + ":" + place.port();
  }

  /** Returns none for a host that the JDK will not name in a handshake. */
  private static List<SNIServerName> serverNames(String host) {
    try {
      return List.of(new SNIHostName(host));
    } catch (IllegalArgumentException e) {
      return List.of();
    }
  }

  /** Sets up TLS for one of the addresses. */
  void secure(HttpClient.Builder builder, Trust trust, InetAddress ip) throws GeneralSecurityException {
    // A certificate has neither a name's last dot nor an address's zone.
    String host = (place.isAddress() ? ip.getHostAddress() : place.host()).replaceFirst("\\.$|%.*", "");
    SSLContext context = trust.contextFor(host, place.isAddress());
    SSLParameters parameters = context.getDefaultSSLParameters(); // with empty ones the JDK would offer no HTTP/2
    parameters.setServerNames(place.isAddress() ? List.of() : serverNames(host));
    builder.sslContext(context).sslParameters(parameters);
  }

  boolean isMisdirected() {
    return nodes.stream().anyMatch(node -> !node.named.isEmpty())
        && nodes.stream().allMatch(node -> node.hasBeenTried && !node.named.equals(cluster.settings.cluster));
  }

  List<String> troubles() {
    return nodes.isEmpty() ? List.of(place + ": " + lookupTrouble) : nodes.stream().filter(node -> !node.usable()).map(node -> node.trouble).toList();
  }
}
