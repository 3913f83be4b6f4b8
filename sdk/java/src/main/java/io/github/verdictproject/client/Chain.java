package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Cluster.Limit;
import io.github.verdictproject.client.Cluster.Reply;
import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.BeyondHead;
import io.github.verdictproject.client.VerdictException.NotHead;
import io.github.verdictproject.client.VerdictException.Undecided;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A sequence of values with gapless numbers from 1. The nodes do all the work.
 * Any call may throw the {@link VerdictException}s Invalid, Denied, Conflict, Retired or Unavailable.
 */
public final class Chain {
  private static final long FOLLOW_POLL_MILLIS = 2000;
  private static final int PAGE = 1000;

  /** A value, and its number in its chain. */
  public record Entry(long number, byte[] value) {}

  private final Cluster cluster;
  private final String name;
  private final double timeout;

  Chain(Cluster cluster, String name, Duration timeout) {
    this.cluster = cluster;
    this.name = Proposal.checkName(name);
    this.timeout = VerdictClient.millis(timeout);
  }

  /** Adds text under a fresh key, and returns its number. Also throws Sealed, or OutcomeUnknown, whose proposal has the key. */
  public long append(String value) {
    return append(new Proposal(name, value), "");
  }

  /** The same, for any bytes. The same key and value get that number again. An empty key stands for a fresh one. */
  public long append(byte[] value, String key) {
    return append(new Proposal(name, value, key), "");
  }

  /** The same, but throws NotHead unless after is the head's number, or 0 for an empty chain. */
  public long appendAfter(long after, byte[] value, String key) {
    return append(new Proposal(name, value, key), "?after=" + after);
  }

  private long append(Proposal entry, String query) {
    var headers = Map.of("Verdict-Slot", VerdictClient.nameHeader(name), "Idempotency-Key", entry.key());
    Reply reply = ask(new Request("POST", path(query), headers, entry.value(), 0), timeout);
    try {
      return decode(reply, answer -> number(answer, "number"));
    } catch (VerdictException e) {
      boolean isFinal = e instanceof NotHead && !(e instanceof BeyondHead);
      throw VerdictClient.proposalError(e, entry, reply.inDoubt() > 0 && !isFinal);
    }
  }

  /** Returns the last entry. Throws Undecided if the chain is empty. */
  public Entry head() {
    return decode(ask(request("GET", "", null, 0), timeout), Chain::entry);
  }

  /**
   * Returns some consecutive entries from a number on, or from 0 the oldest that are kept. If there is none, it waits for up to wait.
   * Throws Retired if that entry is trimmed, and Sealed if it would wait for one that can never come.
   */
  public List<Entry> read(long from, int limit, Duration wait) {
    return read(from, limit, wait.toMillis(), timeout);
  }

  private List<Entry> read(long from, int limit, long wait, double patience) {
    Reply reply = ask(request("GET", "?from=" + from + "&limit=" + limit + "&wait=" + wait + "ms", null, wait), patience);
    return decode(reply, answer -> ((List<?>) answer.get("entries")).stream().map(each -> entry((Map<?, ?>) each)).toList());
  }

  /** Streams each entry from a number on, old and new, in order. It waits through outages. An interrupt ends it with Unavailable. */
  public Stream<Entry> follow(long from) {
    return Stream.iterate(awaitFrom(from), page -> awaitFrom(page.get(page.size() - 1).number + 1)).flatMap(List::stream);
  }

  private List<Entry> awaitFrom(long from) {
    List<Entry> page = List.of();
    while (page.isEmpty()) {
      page = read(from, PAGE, FOLLOW_POLL_MILLIS, Cluster.NEVER);
    }
    return page;
  }

  /** Deletes the entries before a number for good, as an administrator, and returns the first number that is kept. Throws BeyondHead. */
  public long trim(long before) {
    return decode(ask(request("DELETE", "?before=" + before, new byte[0], 0), timeout), answer -> number(answer, "first"));
  }

  private String path(String query) {
    return VerdictClient.path("/v1/chains/", name) + query;
  }

  private Request request(String method, String query, byte[] body, long hold) {
    return new Request(method, path(query), Map.of("Verdict-Slot", VerdictClient.nameHeader(name)), body, hold);
  }

  private Reply ask(Request request, double patience) {
    Limit limit = cluster.new Limit(Cluster.now() + request.hold() + patience);
    return VerdictClient.block(limit, limit.ask(request));
  }

  private <T> T decode(Reply reply, Function<Map<?, ?>, T> read) {
    if (reply.response() == null && reply.error() == null) {
      throw new Undecided(name);
    }
    String text = new String(reply.body("application/json"), UTF_8);
    try {
      return read.apply(Json.parse(text));
    } catch (RuntimeException e) {
      throw Cluster.notVerdict();
    }
  }

  private static long number(Map<?, ?> answer, String field) {
    return ((Double) answer.get(field)).longValue();
  }

  private static Entry entry(Map<?, ?> answer) {
    byte[] value = answer.get("value") instanceof String text ? text.getBytes(UTF_8) : Base64.getDecoder().decode((String) answer.get("value_base64"));
    return new Entry(number(answer, "number"), value);
  }
}
