package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Node.Request;
import java.net.URLEncoder;
import java.util.Iterator;
import java.util.Map;

/** A watcher's place. It keeps to the node that gave its cursor, since that one goes on without repeats. */
final class Watch implements Iterator<Update> {
  private static final long POLL_MILLIS = 2000; // a frozen node holds a watch up for 3 s more than this

  private final Cluster cluster;
  private final String path;
  private final double timeout;
  private String cursor;
  private Node node;

  Watch(Cluster cluster, String prefix, String cursor, boolean fromNow, double timeout) {
    this.cluster = cluster;
    this.cursor = cursor == null ? "" : cursor;
    this.timeout = timeout;
    path = Cluster.WATCH_PATH + "?prefix=" + URLEncoder.encode(prefix.isEmpty() ? "" : Proposal.checkName(prefix), UTF_8)
        + "&wait=" + POLL_MILLIS + "ms" + (fromNow ? "&from=now" : "");
  }

  @Override
  public boolean hasNext() {
    return true;
  }

  @Override
  public Update next() {
    Cluster.Limit limit = cluster.new Limit(Cluster.now() + POLL_MILLIS + timeout);
    limit.preferred = node;
    var request = new Request("POST", path, Map.of("Content-Type", "text/plain"), cursor.getBytes(UTF_8), POLL_MILLIS);
    Cluster.Reply reply = VerdictClient.block(limit, limit.ask(request));
    Update update = Update.parse(reply.body("application/json"));
    cursor = update.cursor();
    node = reply.node();
    if (!update.waiting().isEmpty()) { // it may be cut off from a majority that other nodes reach
      cluster.thread.execute(node::refused);
    }
    return update;
  }
}
