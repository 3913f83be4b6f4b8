package io.github.verdictproject.client;

import static java.lang.Long.rotateLeft;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.Node.Response;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Which nodes can answer a call for a slot without passing it on. It is only a hint: any node serves any slot.
 * api/openapi.yaml describes the table, at /v1/placement. Only the cluster's thread uses it.
 */
final class Placement {
  static final int LEAST_NODES = 6; // fewer are a small cluster, a few nodes of a large one, or balancers
  private static final int CALLS_PER_UPDATE = 64;
  private static final double UPDATE_INTERVAL = 1000; // milliseconds
  private static final int SPARE_CALLS = 8; // that a node may have in flight beyond twice the others' mean

  private static final long P1 = 0x9e3779b185ebca87L;
  private static final long P2 = 0xc2b2ae3d27d4eb4fL;
  private static final long P3 = 0x165667b19e3779f9L;
  private static final long P4 = 0x85ebca77c2b2ae63L;
  private static final long P5 = 0x27d4eb2f165667c5L;

  private long version = -1;
  private long calls;
  private double nextUpdate = -Cluster.NEVER;
  private List<List<Long>> groups = List.of();
  private List<List<Long>> orders = List.of();
  private List<Long> avoid = List.of();

  /** Returns a proposal's home, or a read's replicas. Returns none if any is not among the nodes, since that may be the nearest. */
  List<Node> bestFor(Request request, List<Node> nodes) {
    if (groups.isEmpty()) {
      return List.of();
    }
    byte[] name = request.slot().getBytes(UTF_8);
    List<Long> seats = pick(groups, xxh64(name));
    boolean ranked = request.method().equals("PUT") && !orders.isEmpty();
    var holders = ranked ? pick(orders, scramble(name)).stream().map(seat -> seats.get(seat.intValue())) : seats.stream();
    int total = nodes.stream().mapToInt(node -> node.inFlight).sum();
    List<Node> best = new ArrayList<>();
    for (long id : holders.filter(each -> !avoid.contains(each)).limit(ranked ? 1 : seats.size()).toList()) {
      if (!best.addAll(nodes.stream().filter(node -> node.id == id).toList())) {
        return List.of();
      }
    }
    // A silent or slow node stops getting calls before anything has noticed it.
    best.removeIf(node -> (node.inFlight - SPARE_CALLS) * (nodes.size() - 1) > 2 * (total - node.inFlight));
    return best;
  }

  /** Now and then asks the node that is to get a call for the table. No call waits for that. */
  void countCall(Node node, String token) {
    if (++calls >= CALLS_PER_UPDATE && node.id >= 0 && Cluster.now() >= nextUpdate) {
      calls = 0;
      nextUpdate = Cluster.now() + UPDATE_INTERVAL;
      node.send(new Request("GET", "/v1/placement?known=" + version, Map.of(), null, 0), Cluster.NEVER, token, () -> {}, this::update);
    }
  }

  private void update(Response response) {
    if (response == null || response.statusCode() != 200) {
      return;
    }
    try {
      Map<?, ?> table = Json.parse(new String(response.body(), UTF_8));
      avoid = numbers(table.get("avoid"));
      if (table.containsKey("groups")) {
        List<List<Long>> newGroups = rows(table.get("groups"));
        List<List<Long>> newOrders = rows(table.get("orders"));
        int size = newGroups.stream().mapToInt(List::size).min().orElseThrow();
        if (newOrders.stream().flatMap(List::stream).allMatch(seat -> seat >= 0 && seat < size)) {
          version = ((Double) table.get("version")).longValue();
          groups = newGroups;
          orders = newOrders;
        }
      }
    } catch (RuntimeException e) {
      // What is not a table changes nothing.
    }
  }

  private static List<Long> numbers(Object array) {
    return ((List<?>) array).stream().map(each -> ((Double) each).longValue()).toList();
  }

  private static List<List<Long>> rows(Object array) {
    return ((List<?>) array).stream().map(Placement::numbers).toList();
  }

  private static List<Long> pick(List<List<Long>> rows, long hash) {
    return rows.get((int) Long.remainderUnsigned(hash, rows.size()));
  }

  private static long round(long lane, long word) {
    return rotateLeft(lane + word * P2, 31) * P1;
  }

  private static long xxh64(byte[] name) {
    var data = ByteBuffer.wrap(name).order(ByteOrder.LITTLE_ENDIAN);
    long h = P5;
    if (name.length >= 32) {
      long[] lanes = {P1 + P2, P2, 0, -P1};
      for (int i = 0; i < name.length / 32 * 4; i++) {
        lanes[i % 4] = round(lanes[i % 4], data.getLong());
      }
      h = rotateLeft(lanes[0], 1) + rotateLeft(lanes[1], 7) + rotateLeft(lanes[2], 12) + rotateLeft(lanes[3], 18);
      for (long lane : lanes) {
        h = (h ^ round(0, lane)) * P1 + P4;
      }
    }
    h += name.length;
    while (data.remaining() >= 8) {
      h = rotateLeft(h ^ round(0, data.getLong()), 27) * P1 + P4;
    }
    if (data.remaining() >= 4) {
      h = rotateLeft(h ^ Integer.toUnsignedLong(data.getInt()) * P1, 23) * P2 + P3;
    }
    while (data.hasRemaining()) {
      h = rotateLeft(h ^ Byte.toUnsignedLong(data.get()) * P5, 11) * P1;
    }
    h = (h ^ h >>> 33) * P2;
    h = (h ^ h >>> 29) * P3;
    return h ^ h >>> 32;
  }

  /** FNV-1a, with the finaliser of SplitMix64. */
  private static long scramble(byte[] name) {
    long h = 0xcbf29ce484222325L;
    for (byte b : name) {
      h = (h ^ Byte.toUnsignedLong(b)) * 0x100000001b3L;
    }
    h = (h ^ h >>> 30) * 0xbf58476d1ce4e5b9L;
    h = (h ^ h >>> 27) * 0x94d049bb133111ebL;
    return h ^ h >>> 31;
  }
}
