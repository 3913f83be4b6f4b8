package io.github.verdictproject.client;

import io.github.verdictproject.client.VerdictException.Invalid;
import java.net.IDN;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** What a client is told when it is made: its endpoints, its credentials and its cluster. */
final class Settings {
  private static final List<String> DEV_ENDPOINTS = List.of("127.0.0.1:7400", "127.0.0.1:7402", "127.0.0.1:7404");
  private static final Pattern ENDPOINT =
      Pattern.compile("(?:https?://)?(?:(\\[[0-9a-fA-F:.]+(?:%[\\w.-]+)?])|([^\\s:/@?#\\[\\]]+)):(\\d{1,5})/?");

  /** An endpoint. Its host is in ASCII, and in brackets if it is an IPv6 address. */
  record Place(String host, int port) {
    static Place of(String endpoint) {
      var parts = ENDPOINT.matcher(endpoint);
      try {
        if (!parts.matches() || Integer.parseInt(parts.group(3)) >= 1 << 16) {
          throw new IllegalArgumentException("write HOST:PORT, with an IPv6 address in brackets");
        }
        String host = parts.group(1) != null ? parts.group(1) : parts.group(2).toLowerCase(Locale.ROOT);
        return new Place(host.matches("\\p{ASCII}+") ? host : IDN.toASCII(host), Integer.parseInt(parts.group(3)));
      } catch (IllegalArgumentException e) {
        throw new Invalid("cannot read the endpoint \"" + endpoint + "\"; " + e.getMessage());
      }
    }

    boolean isAddress() {
      return host.matches("\\[.*|[0-9.]+");
    }

    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  final List<Place> endpoints;
  final Credentials credentials; // null without TLS
  volatile String cluster; // for `verdict dev` alone, empty until its first answer

  /** Any argument may be null. Null endpoints are those of {@code verdict dev}. */
  Settings(List<String> given, Path ca, Path credential, String id) {
    List<String> listed = given == null ? DEV_ENDPOINTS : given;
    if (listed.isEmpty()) {
      throw new Invalid("there are no endpoints; give the HOST:PORT of at least one node");
    }
    endpoints = listed.stream().map(Place::of).distinct().toList();

    // TLS is off since it needs the cluster's files. Turn it on for every cluster that has it. It gains secrecy and an identity;
    // its cost was not measured in this package (journal/who-may-decide.md).
    boolean secure = ca != null || credential != null || listed.stream().anyMatch(e -> e.startsWith("https://"));
    credentials = secure ? new Credentials(ca, credential) : null;

    String named = secure ? credentials.cluster : "";
    cluster = id == null || id.isEmpty() ? named : id;
    if (cluster.isEmpty() && given != null) {
      throw new Invalid("the client does not know its cluster; set VERDICT_CLUSTER, or the argument cluster of VerdictClient.of, "
          + "to the id on the line `cluster:` of the cluster file");
    }
    if (!cluster.matches("([0-9a-f]{32})?")) {
      throw new Invalid("a cluster's id is 32 hex digits in lower case; copy it from the cluster file");
    }
    if (!named.isEmpty() && !named.equals(cluster)) {
      throw new Invalid("the credential is for cluster " + named + ", but VERDICT_CLUSTER or the argument cluster says " + cluster + "; correct one of them");
    }
    if (secure) {
      credentials.cluster = cluster;
    }
  }

  /** Returns null without TLS. */
  Trust trust() {
    return credentials == null ? null : credentials.trust;
  }

  /** Returns those to try, in order. The empty one is not sent. */
  List<String> tokens() {
    return credentials == null ? List.of("") : credentials.tokens;
  }
}
