package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Cluster.Limit;
import io.github.verdictproject.client.Cluster.Reply;
import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.Conflict;
import io.github.verdictproject.client.VerdictException.Invalid;
import io.github.verdictproject.client.VerdictException.OutcomeUnknown;
import io.github.verdictproject.client.VerdictException.Retired;
import io.github.verdictproject.client.VerdictException.Sealed;
import io.github.verdictproject.client.VerdictException.Unavailable;
import io.github.verdictproject.client.VerdictException.Undecided;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A client of one cluster, which any number of threads may share. It connects at its first call.
 *
 * <pre>{@code
 * try (var verdict = VerdictClient.fromEnvironment()) {
 *   Decision decision = verdict.propose("batch/42/owner", "alice");
 * }
 * }</pre>
 *
 * <p>Any call may throw the {@link VerdictException}s Invalid, Denied or Conflict, and one for a slot also Sealed or Retired.
 * An interrupt ends a call as its
 * timeout would, and leaves the thread interrupted. Cancelling a future ends its call, but a proposal may still win.
 */
public final class VerdictClient implements AutoCloseable {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
  private static final long LONG_POLL_MILLIS = 5000;
  private static final String SLOT_PATH = "/v1/slots/";
  private static final String VALUE_TYPE = "application/octet-stream";

  private final Cluster cluster;
  private final Once.Shared runs;
  private final Duration timeout;
  private final boolean waits;

  private VerdictClient(Once.Shared runs, Duration timeout, boolean waits) {
    cluster = runs.cluster();
    this.runs = runs;
    this.timeout = timeout;
    this.waits = waits;
  }

  /** Uses VERDICT_ENDPOINTS (by default those of {@code verdict dev}), VERDICT_CA, VERDICT_CREDENTIAL and VERDICT_CLUSTER. */
  public static VerdictClient fromEnvironment() {
    return of(new Settings(variable("VERDICT_ENDPOINTS", text -> List.of(text.strip().split("[\\s,]+"))), variable("VERDICT_CA", Path::of),
        variable("VERDICT_CREDENTIAL", Path::of), variable("VERDICT_CLUSTER", Function.identity())));
  }

  /**
   * Takes no notice of the environment. The credential must name the cluster.
   *
   * @param endpoints some nodes, as HOST:PORT
   * @param ca the authority to trust, which turns TLS on; or null
   * @param credential the file with a certificate and its key, or with a token
   */
  public static VerdictClient of(List<String> endpoints, Path ca, Path credential) {
    return of(endpoints, ca, credential, null);
  }

  /** The same, with the id from the cluster file. Either the credential or the id may be null. */
  public static VerdictClient of(List<String> endpoints, Path ca, Path credential, String cluster) {
    return of(new Settings(List.copyOf(endpoints), ca, credential, cluster));
  }

  private static VerdictClient of(Settings settings) {
    return new VerdictClient(Once.Shared.of(settings), DEFAULT_TIMEOUT, true);
  }

  private static <T> T variable(String name, Function<String, T> parse) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? null : parse.apply(value);
  }

  /** Returns a client that shares this one's connections, and gives each call this long instead of 10 s. */
  public VerdictClient withTimeout(Duration timeout) {
    return new VerdictClient(runs, timeout, waits);
  }

  /** Returns a client that shares this one's connections, and whose {@link #once} throws InProgress as soon as it finds a run in progress. */
  public VerdictClient withoutWaiting() {
    return new VerdictClient(runs, timeout, false);
  }

  /**
   * Ends the calls in progress. Its connections and threads end a moment later.
   * If claims of {@link #once} are unanswered, it first takes up to 5 s to withdraw them.
   */
  @Override
  public void close() {
    runs.close();
  }

  /** Returns the chain of a name. It has nothing to do with the slot of that name. */
  public Chain chain(String name) {
    return new Chain(cluster, name, timeout);
  }

  /** Returns the election of a name. It has nothing to do with the slot or the chain of that name. */
  public Election election(String name) {
    return new Election(runs, name, timeout);
  }

  /**
   * Takes up to 1,000 names for good, all or none. It loses only if another claim holds one. The names have nothing to do with slots.
   * The same key, owner and set of names get the same answer again. An empty key stands for a fresh one.
   * Throws Unavailable, or OutcomeUnknown, whose proposal has the key with which to claim again.
   */
  public ClaimResult claim(String owner, Collection<String> names, String key) {
    var named = new Proposal(names.stream().findFirst().orElseThrow(() -> new Invalid("give at least one name")), Proposal.utf8(owner), key);
    String list = names.stream().map(Proposal::checkName).map(Json::quote).collect(Collectors.joining(","));
    byte[] body = ("{\"owner\":" + Json.quote(owner) + ",\"names\":[" + list + "]}").getBytes(UTF_8);
    Limit limit = limit(timeout);
    Reply reply = block(limit, limit.ask(new Request("POST", "/v1/claims", Map.of("Idempotency-Key", named.key()), body, 0)));
    try {
      return ClaimResult.in(reply);
    } catch (VerdictException e) {
      throw proposalError(e, named, reply.inDoubt() > 0);
    }
  }

  /** Returns the owner of the claim that holds a name. Throws Undecided if the name is free, or Unavailable. */
  public String holder(String name) {
    var request = new Request("GET", path("/v1/claims/", Proposal.checkName(name)), Map.of("Verdict-Slot", nameHeader(name)), null, 0);
    Limit limit = limit(timeout);
    Reply reply = block(limit, limit.ask(request));
    if (reply.response() == null && reply.error() == null) {
      throw new Undecided(name);
    }
    return ClaimResult.in(reply).owner();
  }

  /** Offers text under a fresh key, and returns the slot's one decision. Throws OutcomeUnknown or Unavailable. */
  public Decision propose(String slot, String value) {
    return propose(new Proposal(slot, value));
  }

  /** The same, for any bytes. */
  public Decision propose(String slot, byte[] value) {
    return propose(new Proposal(slot, value));
  }

  /** The same, under the proposal's key. */
  public Decision propose(Proposal proposal) {
    Limit limit = limit(timeout);
    return block(limit, propose(proposal, limit));
  }

  /** The same, without blocking. */
  public CompletableFuture<Decision> proposeAsync(Proposal proposal) {
    Limit limit = limit(timeout);
    return detach(limit, propose(proposal, limit));
  }

  private CompletableFuture<Decision> propose(Proposal proposal, Limit limit) {
    var headers = Map.of("Verdict-Slot", nameHeader(proposal.slot()), "Idempotency-Key", proposal.key());
    return limit.ask(new Request("PUT", path(SLOT_PATH, proposal.slot()), headers, proposal.value(), 0, proposal.slot())).thenApply(reply -> {
      try {
        return new Decision(reply.body(VALUE_TYPE), reply.response().statusCode() == 201);
      } catch (VerdictException e) {
        throw proposalError(e, proposal, reply.inDoubt() > 0);
      }
    });
  }

  /** Returns the decided value. Throws Undecided or Unavailable. */
  public byte[] read(String slot) {
    Limit limit = limit(timeout);
    return block(limit, limit.ask(reading(slot, 0)).thenApply(reply -> valueIn(reply, slot)));
  }

  /** The same, without blocking. */
  public CompletableFuture<byte[]> readAsync(String slot) {
    Limit limit = limit(timeout);
    return detach(limit, limit.ask(reading(slot, 0)).thenApply(reply -> valueIn(reply, slot)));
  }

  /**
   * Returns the decided value as soon as there is one, and waits through outages. At the timeout it throws Undecided
   * if it saw the slot undecided, and else Unavailable.
   */
  public byte[] await(String slot, Duration timeout) {
    Limit limit = limit(timeout);
    return block(limit, poll(slot, 0, limit));
  }

  /** The same, without blocking. */
  public CompletableFuture<byte[]> awaitAsync(String slot, Duration timeout) {
    Limit limit = limit(timeout);
    return detach(limit, poll(slot, 0, limit));
  }

  private CompletableFuture<byte[]> poll(String slot, long hold, Limit limit) {
    return limit.ask(reading(slot, hold), hold == 0).thenCompose(reply -> {
      if (hold > 0 && reply.error() instanceof Unavailable && !cluster.closed) {
        throw new Undecided(slot, reply.error());
      }
      boolean undecided = reply.response() == null && reply.error() == null;
      return undecided ? poll(slot, LONG_POLL_MILLIS, limit) : CompletableFuture.completedFuture(reply.body(VALUE_TYPE));
    });
  }

  private static Request reading(String slot, long hold) {
    String target = path(SLOT_PATH, Proposal.checkName(slot)) + (hold > 0 ? "?wait=" + hold + "ms" : "");
    return new Request("GET", target, Map.of("Verdict-Slot", nameHeader(slot)), null, hold, hold > 0 ? null : slot);
  }

  private static byte[] valueIn(Reply reply, String slot) {
    if (reply.response() == null && reply.error() == null) {
      throw new Undecided(slot);
    }
    return reply.body(VALUE_TYPE);
  }

  /** What one call of a batch came to. */
  public interface Result<T> {
    /** Returns or throws what the call would have if it had been made alone. */
    T get();
  }

  /**
   * Proposes in bulk, which is no transaction. The results are in the order of the proposals. The timeout begins anew
   * whenever some of the calls are answered, so a batch of any size can end.
   */
  public List<Result<Decision>> proposeMany(List<Proposal> proposals) {
    return batch(proposals, Batch.Call::new, (proposal, call) -> {
      if (call.error != null) {
        throw proposalError(call.error, proposal, call.inDoubt);
      }
      return new Decision(call.value(), (Boolean) call.result.get("won"));
    });
  }

  /** Reads in bulk. The results are in the order of the slots. The timeout is as in {@link #proposeMany}. */
  public List<Result<byte[]>> readMany(List<String> slots) {
    return batch(slots, Batch.Call::new, (slot, call) -> {
      if (call.error != null || !(Boolean) call.result.get("decided")) {
        throw call.error != null ? call.error : new Undecided(slot);
      }
      return call.value();
    });
  }

  private <I, T> List<Result<T>> batch(List<I> given, Function<I, Batch.Call> toCall, BiFunction<I, Batch.Call, T> toResult) {
    List<I> items = List.copyOf(given);
    List<Batch.Call> calls = items.stream().map(toCall).toList();
    new Batch(cluster, calls).run(limit(timeout).deadline - Cluster.now());
    return IntStream.range(0, calls.size()).<Result<T>>mapToObj(i -> () -> toResult.apply(items.get(i), calls.get(i))).toList();
  }

  /**
   * Streams the decisions under a prefix, in no useful order. Unless it throws, the stream has every one that any client
   * was told before this call, but for retired slots, whose ranges {@link #listPage} names. The timeout is for each page.
   *
   * @param since leaves out decisions whose {@code at} is earlier; or null
   */
  public Stream<Listed> list(String prefix, Instant since) {
    return Stream.iterate(listPage(prefix, since, ""), Objects::nonNull, page -> page.next().isEmpty() ? null : listPage(prefix, since, page.next()))
        .flatMap(page -> page.decisions().stream());
  }

  /** Returns one page of {@link #list}, for a caller that keeps the cursor itself. The first is "". Throws Unavailable. */
  public Listed.Page listPage(String prefix, Instant since, String cursor) {
    String query = "?prefix=" + URLEncoder.encode(prefix.isEmpty() ? "" : Proposal.checkName(prefix), UTF_8)
        + "&cursor=" + URLEncoder.encode(cursor, UTF_8) + (since == null ? "" : "&since=" + since);
    Limit limit = limit(timeout);
    return Listed.Page.parse(block(limit, limit.ask(new Request("GET", Cluster.LIST_PATH + query, Map.of(), null, 0))).body("application/json"));
  }

  /**
   * Gives every decision under a prefix, old and new, at least once and in no order. An update comes every few seconds, even if empty.
   * It goes from node to node, and waits through outages. An interrupt, or closing the client, ends it with Unavailable.
   *
   * @param cursor that of an earlier update, to go on from there; or ""
   */
  public Iterable<Update> watch(String prefix, String cursor) {
    return watch(prefix, cursor, false, null);
  }

  /**
   * The same, with two more choices.
   *
   * @param fromNow without a cursor, leaves out what is decided already
   * @param timeout throws Unavailable if an update is this late; or null
   */
  public Iterable<Update> watch(String prefix, String cursor, boolean fromNow, Duration timeout) {
    return () -> new Watch(cluster, prefix, cursor, fromNow, timeout == null ? Cluster.NEVER : millis(timeout));
  }

  /** What {@link #once} runs. The fence is 1 for the first run, and one more for each further run. */
  @FunctionalInterface
  public interface Action {
    byte[] run(long fence) throws Exception;
  }

  /** The recorded result of {@link #once}. It came from the run numbered fence, and ran says whether that was this call's. */
  public record Outcome(byte[] value, long fence, boolean ran) {}

  /**
   * Runs the action on this thread if nobody has claimed the name, and gives every caller its result.
   *
   * <p>The action may throw FinalFailure, which is recorded for good and thrown as Failed, or NothingHappened, which
   * throws Released and lets the next caller run. Any other exception, even one caused by those two, records nothing and
   * throws Abandoned. A result of over 65,000 bytes throws ResultLost, for good. Null is the empty result.
   *
   * <p>Also throws Mismatch, InProgress, NotRecorded and Unfinished. The timeout does not limit the action.
   * Read docs/once.md for what this cannot promise.
   */
  public Outcome once(String name, byte[] request, Action action) {
    return new Once(runs, name, request, limit(timeout).deadline, waits, null).claim(0, action);
  }

  /**
   * The same, but takes over from an owner that has been silent for so long, and has the client's heartbeat keep this call's own claim.
   *
   * <p>That lets a name go on whose owner has died; there is no gain to measure. It is not the default, since the owner may only be
   * paused, and the action then runs twice. Use it only if the action heeds its fence (journal/doing-something-once.md).
   */
  public Outcome once(String name, byte[] request, Duration takeOverAfter, Action action) {
    return new Once(runs, name, request, limit(timeout).deadline, waits, takeOverAfter).claim(0, action);
  }

  /** Is {@link #once} for a name whose owner you take for dead. The fence is that of an InProgress. */
  public Outcome takeOver(String name, byte[] request, long fence, Action action) {
    return takeOver(name, request, fence, null, action);
  }

  /** The same, with the time of {@link #once(String, byte[], Duration, Action)}. */
  public Outcome takeOver(String name, byte[] request, long fence, Duration takeOverAfter, Action action) {
    if (fence < 1) {
      throw new Invalid("the fence must be that of a run in progress, which is at least 1");
    }
    return new Once(runs, name, request, limit(timeout).deadline, waits, takeOverAfter).claim(fence, action);
  }

  private Limit limit(Duration timeout) {
    return cluster.new Limit(Cluster.now() + millis(timeout));
  }

  static double millis(Duration time) {
    return time.getSeconds() * 1e3 + time.getNano() / 1e6;
  }

  static <T> T block(Limit limit, CompletableFuture<T> call) {
    try {
      Threads.await(call);
    } catch (InterruptedException e) {
      limit.abort();
      Threads.awaitThroughInterrupts(call);
      Thread.currentThread().interrupt();
    }
    return resultOf(call);
  }

  static <T> T resultOf(CompletableFuture<T> done) {
    try {
      return done.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof VerdictException error ? (VerdictException) error.fillInStackTrace() : e;
    }
  }

  /** Keeps the caller's callbacks off the cluster's thread, and passes a cancellation on. */
  private static <T> CompletableFuture<T> detach(Limit limit, CompletableFuture<T> call) {
    CompletableFuture<T> detached = call.whenCompleteAsync((value, error) -> {}, Threads.SPARE);
    detached.whenComplete((value, error) -> {
      if (!call.isDone()) {
        limit.abort();
      }
    });
    return detached;
  }

  static VerdictException proposalError(VerdictException error, Proposal proposal, boolean inDoubt) {
    boolean isFinal = error instanceof Conflict || error instanceof Sealed || error instanceof Retired;
    return inDoubt && !isFinal ? new OutcomeUnknown(proposal, error) : error;
  }

  /** With dots and slashes escaped there is no path to clean. */
  static String path(String route, String name) {
    return route + URLEncoder.encode(name, UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  /** The header lets a node notice a proxy that cleans the path anyway. */
  static String nameHeader(String slot) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(slot.getBytes(UTF_8));
  }
}
