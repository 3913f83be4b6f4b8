package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.Node.Response;
import io.github.verdictproject.client.VerdictException.Conflict;
import io.github.verdictproject.client.VerdictException.Denied;
import io.github.verdictproject.client.VerdictException.Invalid;
import io.github.verdictproject.client.VerdictException.Retired;
import io.github.verdictproject.client.VerdictException.Sealed;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gets a request answered by some node: balancing, hedging and retries. sdk/README.md describes the policy, which the
 * Python and Node packages share. All its state belongs to one thread, which waits for nothing but the files of the credentials.
 */
final class Cluster {
  static final String LIST_PATH = "/v1/decisions";
  static final String WATCH_PATH = "/v1/watch";
  static final String ONCE_PATH = "/v1/once/";
  static final String BEAT_PATH = "/v1/heartbeats/";
  static final String LEADERS_PATH = "/v1/leaders/";
  private static final int MAX_SMALL_END = 4 << 10; // bytes

  // Times are in milliseconds.
  private static final double MIN_HEDGE_DELAY = 25;
  private static final double MAX_UPLOAD_DELAY = 600; // what a batch's upload may add to that
  private static final double THIRD_NODE_BY = 1700; // so that two frozen nodes cost under 2 s; the later beyond that a second is asked, the less hurry there is
  private static final double LARGE_END_DELAY = 1500; // and what a larger end adds, since its hedge would share a slow link with it
  private static final double FIRST_LATENCY = 75; // assumed until some have been measured
  private static final double SLOWNESS_LASTS = 3000; // for which slow answers show that the cluster is slow
  private static final double OVER_LONGEST = 1.1; // while it is, a call is hedged only after so many times the longest latency that is kept
  private static final double OVER_MEDIAN = 1.5; // and so many times the median, since on a full link all calls slow down together
  private static final double RETRY_BUDGET = 50;
  private static final double RETRY_SHARE = 0.1;
  private static final double RETRY_REWARD = 2; // earned by a call that was refused and then answered, or a spent budget would stay so
  private static final int WAIT_DOUBTS = 12; // rounds of 401s that a call passes over while the same connection holds waits, and so may lead to other nodes too
  private static final double FIRST_WAITS = 2; // so many may begin at once in a new client
  private static final double WAITS_GROWTH = 1.0 / 16; // and so many more for each that has begun
  private static final long WAITS_TURN = 50; // after which one makes room without an answer, so that distance costs little
  private static final double BATCHES = 32; // so many batches and listings may begin at once
  private static final long BATCHES_TURN = 250;
  private static final int PLENTY_OF_BATCHES = 256;
  static final double NEVER = Double.POSITIVE_INFINITY;
  private static final double LONGEST_DELAY = 1e12; // 31 years. Near the largest long, the JDK's order of tasks overflows, and due ones wait behind it for ever
  private static final long ORIGIN = System.nanoTime();

  final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(1, task -> Threads.daemon("verdict", task));
  volatile boolean closed;
  final Settings settings;
  final Batch.PartSize partSize = new Batch.PartSize();
  volatile double shedAt = -NEVER; // when a node last answered 429
  private final List<Endpoint> endpoints;
  private final Placement placement = new Placement();
  private final Map<String, Pace> paces = new HashMap<>();

  /**
   * A new JVM takes a millisecond or more over each request, in the order of their coming. So waits begin a few at a time, or
   * hundreds of them would stand before a proposal for seconds.
   */
  private final Ramp waits = new Ramp(this, FIRST_WAITS, WAITS_GROWTH, WAITS_TURN, Integer.MAX_VALUE);

  /**
   * A balancer may need a new connection to a node for each batch or listing. A thousand handshakes would put it so far behind
   * that it failed every call, the heartbeat included.
   */
  final Ramp batches = new Ramp(this, BATCHES, 0, BATCHES_TURN, PLENTY_OF_BATCHES);

  Cluster(Settings settings) {
    this.settings = settings;
    endpoints = settings.endpoints.stream().map(place -> new Endpoint(this, place)).toList();
    thread.setRemoveOnCancelPolicy(true);
    thread.setKeepAliveTime(10, TimeUnit.SECONDS);
    thread.allowCoreThreadTimeOut(true);
  }

  static double now() {
    return (System.nanoTime() - ORIGIN) / 1e6;
  }

  /** Returns how long a call should pause before it tries again. That grows with its age. */
  static double pauseAfter(double elapsed) {
    return 1 + Math.min(elapsed / 2, Node.PROBE_INTERVAL) * (0.5 + Math.random() / 2);
  }

  Future<?> after(double delay, Runnable task) {
    return thread.schedule(task, (long) (Math.min(delay, LONGEST_DELAY) * 1e6), TimeUnit.NANOSECONDS);
  }

  /** Begins to open the connections that are missing. */
  void connect() {
    thread.execute(this::tend);
  }

  private void tend() {
    if (closed) {
      return;
    }
    if (settings.credentials != null) {
      settings.credentials.reloadIfDue();
    }
    endpoints.forEach(Endpoint::tend);
  }

  void close() {
    closed = true;
    thread.setKeepAliveTime(100, TimeUnit.MILLISECONDS);
    thread.execute(() -> nodes().forEach(Node::retire));
  }

  private Stream<Node> nodes() {
    List<Node> all = new ArrayList<>();
    endpoints.forEach(endpoint -> all.addAll(endpoint.nodes));
    return all.stream();
  }

  /** Says whether these are of every endpoint, and no other address is usable. */
  private boolean hasNoNodeBut(Set<Node> some) {
    return endpoints.stream().allMatch(endpoint -> endpoint.nodes.stream().anyMatch(some::contains)) && nodes().filter(Node::usable).allMatch(some::contains);
  }

  /** Says whether these are most of the nodes, or three of more than five. */
  private boolean isMostly(Set<Node> some) {
    return 2L * some.size() > Math.min(nodes().count(), 5) || hasNoNodeBut(some);
  }

  /** The deadline and the cancellation of a caller, who makes one request at a time. */
  final class Limit {
    final double deadline;
    volatile boolean aborted;
    Node preferred; // to be asked first, while it is well
    boolean wasRefused; // the caller is a batch whose groups seem to have stopped
    private Call call;

    Limit(double deadline) {
      this.deadline = deadline;
    }

    CompletableFuture<Reply> ask(Request request) {
      return ask(request, false);
    }

    /** The request that begins a wait takes its turn, for half of its time at most. */
    CompletableFuture<Reply> ask(Request request, boolean beginsWait) {
      var reply = new CompletableFuture<Reply>();
      thread.execute(() -> {
        try {
          call = new Call(request, this, reply);
          if (beginsWait || request.path().startsWith(WATCH_PATH) && preferred == null) {
            call.due = (now() + deadline) / 2;
            waits.join(reply, call::begin, false);
          } else if (request.method().equals("POST") && request.hold() == 0 || request.path().startsWith(LIST_PATH)) { // what a node holds would keep its place
            call.due = NEVER;
            batches.join(reply, call::begin, wasRefused);
          }
          call.step();
        } catch (RuntimeException | Error e) {
          reply.completeExceptionally(e);
        }
      });
      return reply;
    }

    void abort() {
      aborted = true;
      thread.execute(() -> call.step());
    }
  }

  /**
   * How a request ended: with a response, with an error, or with neither if the slot is undecided.
   * {@code inDoubt} counts the attempts that were sent and not rejected, and so may take effect.
   * {@code node} sent the response.
   */
  record Reply(Response response, VerdictException error, int inDoubt, Node node) {
    /** Keeps a page that a proxy serves with status 200 from passing for a decision. */
    byte[] body(String contentType) {
      if (error != null) {
        throw error;
      }
      if (response == null || !contentType.equals(response.headers().firstValue("Content-Type").orElse(""))) {
        throw notVerdict();
      }
      return response.body();
    }
  }

  static Invalid notVerdict() {
    return new Invalid("the reply is not Verdict's; check the endpoints and any proxy");
  }

  record Problem(String type, int status, String detail) {
    private static final String SEALED = "urn:verdict:problem:sealed";
    private static final String RETIRED = "urn:verdict:problem:retired";
    private static final String NOT_HEAD = "urn:verdict:problem:not-head";
    private static final String MISMATCH = "urn:verdict:problem:mismatch";

    static Problem in(Response response) {
      int status = response.statusCode();
      try {
        Map<?, ?> document = Json.parse(new String(response.body(), UTF_8));
        return new Problem(document.get("type").toString(), status, document.get("detail").toString());
      } catch (RuntimeException e) {
        return new Problem("", status, "status " + status + ", not from Verdict; check the endpoints and any proxy");
      }
    }

    boolean isGone() {
      return type.equals(SEALED) || type.equals(RETIRED) || type.equals(NOT_HEAD) || type.equals(MISMATCH);
    }

    /** Only Unavailable is worth a retry. */
    VerdictException error() {
      if (type.equals("urn:verdict:problem:conflicting-decisions")) {
        return new Conflict(detail);
      }
      if (type.equals("urn:verdict:problem:beyond-head")) { // which says nothing of the other attempts
        return new VerdictException.BeyondHead(detail);
      }
      if (type.equals("urn:verdict:problem:deposed")) {
        return new Invalid(detail, true);
      }
      if (type.equals(NOT_HEAD)) {
        return new VerdictException.NotHead(detail);
      }
      if (type.equals(MISMATCH)) {
        return new VerdictException.Mismatch(detail);
      }
      if (isGone()) {
        return type.equals(SEALED) ? new Sealed(detail) : new Retired(detail);
      }
      if (status >= 500 || status == 408 || status == 429) {
        return new Unavailable(detail);
      }
      return status == 401 || status == 403 ? new Denied(detail) : new Invalid(detail);
    }
  }

  /** The recent latencies and the retry budget of one kind of request. */
  private static final class Pace {
    private final double[] latencies = new double[64];
    private long count;
    private double toppedUp = -NEVER;
    private double slowest;
    private double slowUntil = -NEVER;
    double budget = RETRY_BUDGET;

    Pace() {
      observe(FIRST_LATENCY);
    }

    void observe(double latency) {
      latencies[(int) (count++ % latencies.length)] = latency;
      if (latency >= slowest || now() >= slowUntil) {
        slowest = latency;
        slowUntil = now() + SLOWNESS_LASTS;
      }
    }

    /** Once a second an answer makes sure of one hedge, since an outage may have left nothing. */
    void topUp(double now) {
      if (budget < 1 && now >= toppedUp + 1000) {
        budget = 1;
        toppedUp = now;
      }
    }

    /** Only calls that were slow just now take the delay beyond {@code patience}. */
    double hedgeDelay(double patience) {
      double[] sorted = Arrays.copyOf(latencies, (int) Math.min(count, latencies.length));
      Arrays.sort(sorted);
      double unusual = Math.max(OVER_LONGEST * sorted[sorted.length - 1], OVER_MEDIAN * sorted[sorted.length / 2]);
      double slow = now() < slowUntil ? Math.min(unusual, 2 * slowest) : 0;
      return Math.min(Math.max(MIN_HEDGE_DELAY, 2 * sorted[sorted.length * 9 / 10]), Math.max(patience, slow));
    }
  }

  private static final class Attempt {
    final double sent = now();
    Node node;
    String token;
    Runnable cancel;
  }

  /** The attempts of one request. */
  private final class Call {
    private final Request request;
    private final Limit limit;
    private final CompletableFuture<Reply> reply;
    private final Pace pace;
    private final List<Attempt> open = new ArrayList<>();
    private final Map<Node, Integer> tried = new HashMap<>();
    private final Map<String, Set<Node>> strangers = new HashMap<>(); // by token: the nodes that do not know it
    private final Map<String, Denied> denials = new HashMap<>(); // by token
    private final double began = now();
    private double due; // when the next attempt is made
    private double free; // until then, it must be paid for from the budget
    private double firstSent = NEVER;
    private int paid;
    private int doubts = WAIT_DOUBTS;
    private boolean shed;
    private int inDoubt;
    private volatile double heardAt = -NEVER; // when part of a reply last arrived
    private Node answeredBy;
    private VerdictException refusal;
    private VerdictException rejection;
    private Future<?> timer = CompletableFuture.completedFuture(null);

    Call(Request request, Limit limit, CompletableFuture<Reply> reply) {
      this.request = request;
      this.limit = limit;
      this.reply = reply;
      String kind = request.hold() > 0 ? "wait" : request.path().startsWith(LIST_PATH) ? "list" : request.method();
      pace = paces.computeIfAbsent(kind, unused -> new Pace());
      pace.budget = Math.min(pace.budget + RETRY_SHARE, RETRY_BUDGET);
    }

    /** The executor would swallow an exception, and no timer would be left to end the call. */
    private void guard(Runnable work) {
      try {
        if (!reply.isDone()) {
          work.run();
        }
      } catch (RuntimeException | Error e) {
        inDoubt++; // it may have come after an attempt was sent, and before that was counted
        finish(null, new Unavailable("the client has failed: " + e));
      }
    }

    void begin() {
      if (tried.isEmpty()) {
        due = 0;
        step();
      }
    }

    void step() {
      guard(this::advance);
    }

    private void advance() {
      double now = now();
      // After a rejection, only the attempts still open can show that nothing is left in doubt.
      if (now >= limit.deadline || limit.aborted || closed || rejection != null && open.isEmpty()) {
        finish(null, rejection != null ? rejection : refusal != null ? refusal : new Unavailable(trouble()));
        return;
      }
      if (rejection != null) {
        due = NEVER;
      } else if (now >= due) {
        attempt(now);
      }
      timer.cancel(false);
      timer = after(Math.min(due, limit.deadline) - now(), this::step);
    }

    private String trouble() {
      if (closed || limit.aborted) {
        return closed ? "the client is closed" : "the call was interrupted";
      }
      String troubles = endpoints.stream().flatMap(endpoint -> endpoint.troubles().stream()).limit(5).collect(Collectors.joining("; "));
      return troubles.isEmpty() ? "no reply in time" : troubles;
    }

    private Node choose() {
      record Rank(Node node, int tries, boolean suspect, double cost) {}
      tend();
      List<Node> up = nodes().filter(Node::usable).toList();
      boolean isPlaced = request.slot() != null && tried.isEmpty() && up.size() >= Placement.LEAST_NODES;
      List<Node> best = isPlaced ? placement.bestFor(request, up).stream().filter(node -> !node.suspect).toList() : List.of();
      Node chosen = (best.isEmpty() ? up : best).stream()
          .map(node -> new Rank(node, tried.getOrDefault(node, 0), node.suspect, node == limit.preferred ? 0 : node.cost()))
          .min(Comparator.comparingInt(Rank::tries).thenComparing(Rank::suspect).thenComparingDouble(Rank::cost))
          .map(Rank::node).orElse(null);
      if (isPlaced) {
        placement.countCall(chosen, settings.tokens().get(0));
      }
      return chosen;
    }

    private void attempt(double now) {
      Node node = choose();
      if (node == null && endpoints.stream().allMatch(Endpoint::isMisdirected)) {
        rejection = new Invalid("each endpoint leads to the wrong cluster: " + trouble() + "; correct the endpoints, the credential or VERDICT_CLUSTER");
        due = now;
        return;
      }
      boolean arriving = !open.isEmpty() && now < heardAt + Node.PROBE_INTERVAL; // a hedge would only share the link with it
      if (node == null || arriving || now < free && pace.budget < 1) {
        due = now + pauseAfter(now - began);
        return;
      }
      if (now < free) {
        pace.budget--;
        paid++;
      }
      double delay = pace.hedgeDelay(node.patienceFor(request));
      if (open.size() == 1 && delay > THIRD_NODE_BY / 2) {
        double early = THIRD_NODE_BY - (now - firstSent);
        delay = Math.min(delay, Math.max(Math.max(early, -2 * early), MIN_HEDGE_DELAY));
      }
      due = now + delay * Math.pow(2, Math.max(open.size() - 1, 0)); // two nodes may be frozen
      free = NEVER;
      if (request.method().equals("POST")) { // a hedge of a batch that is still being sent would only share the link with it
        due += Math.min(request.body().length / Node.SLOWEST_UPLOAD, MAX_UPLOAD_DELAY);
      } else if (request.body() != null && request.body().length > MAX_SMALL_END && request.path().startsWith(ONCE_PATH)) {
        due += LARGE_END_DELAY;
      }
      if (request.path().startsWith(WATCH_PATH)) { // a second node would have to find the watcher's place anew
        due = NEVER;
      } else if (request.hold() > 0) { // silence says nothing about a node that holds a wait, so two nodes hold it
        due = free = open.isEmpty() ? due : NEVER;
      }
      var attempt = new Attempt();
      attempt.node = node;
      List<String> tokens = settings.tokens();
      attempt.token = tokens.get(denials.containsKey(tokens.get(0)) ? tokens.size() - 1 : 0);
      firstSent = Math.min(firstSent, attempt.sent);
      attempt.cancel = node.send(request, limit.deadline - now, attempt.token, () -> heardAt = now(), response -> guard(() -> ended(attempt, response)));
      open.add(attempt);
      tried.merge(node, 1, Integer::sum);
      inDoubt++;
    }

    private void ended(Attempt attempt, Response response) {
      open.remove(attempt);
      if (settings.credentials != null) {
        settings.credentials.reloadIfDue();
      }
      if (response == null || attempt.node.mayBeRevoked()) {
        due = free = 0;
      } else {
        met(attempt, response);
      }
      step();
    }

    private void met(Attempt attempt, Response response) {
      String named = Node.clusterOf(response);
      if (!named.isEmpty() && !named.equals(settings.cluster)) {
        inDoubt -= response.statusCode() == 421 ? 1 : 0;
        due = free = 0;
        return;
      }
      Problem problem = List.of(200, 201, 202, 204).contains(response.statusCode()) ? null : Problem.in(response);
      boolean isAnswer = problem == null || problem.type.equals("urn:verdict:problem:undecided") || problem.isGone();
      if (isAnswer && !named.isEmpty()) {
        if (!open.isEmpty() && request.method().equals("POST") && Batch.refusesEveryCall(response.body())) {
          attempt.node.refused(); // being quick to refuse must not beat a node that may yet serve them
        } else {
          inDoubt -= problem != null && problem.isGone() ? 1 : 0;
          answered(attempt, problem == null ? response : null, problem != null && problem.isGone() ? problem.error() : null);
        }
        return;
      }
      VerdictException error = isAnswer ? new Unavailable(attempt.node.address + ": " + Node.UNNAMED) : problem.error();
      if (error instanceof Conflict && !named.isEmpty()) {
        finish(null, error);
      } else if (!isAnswer && problem.type.equals("urn:verdict:problem:no-such-route") && Stream.of(ONCE_PATH, BEAT_PATH).anyMatch(request.path()::startsWith)) {
        inDoubt--;
        refused(new Unavailable(attempt.node.address + " has a release that does not serve once; upgrade it"), attempt.node);
      } else if (error instanceof Unavailable) {
        if (!isAnswer && problem.type.equals("urn:verdict:problem:not-begun")) {
          inDoubt--;
        } else if (response.statusCode() == 429) {
          shed = true;
          shedAt = now();
        }
        refused(error, attempt.node);
      } else if (!named.isEmpty()) {
        inDoubt--;
        if (error instanceof Denied denial) {
          denied(denial, response.statusCode(), attempt);
        } else {
          rejection = error;
        }
      } else { // only Verdict's own answer is final: a balancer says 404 while it has no route, and anything about an answer that it has lost
        refused(new Unavailable(attempt.node.address + ": " + error.getMessage()), attempt.node);
      }
    }

    /** A denial is final only once the files have no other credential to try. A few nodes may only be late to learn of one. */
    private void denied(Denied error, int status, Attempt attempt) {
      var doubt = new Unavailable(attempt.node.address + ": " + error.getMessage());
      if (settings.credentials != null) {
        settings.credentials.reload();
      }
      if (!attempt.node.isOutdated()) {
        Set<Node> unaware = strangers.computeIfAbsent(attempt.token, token -> new HashSet<>());
        unaware.add(attempt.node);
        if (status == 401 && !isMostly(unaware)) {
          refused(doubt, attempt.node);
          return;
        }
        denials.put(attempt.token, error);
      }
      if (denials.keySet().containsAll(settings.tokens())) {
        if (status == 401 && !attempt.node.isOutdated() && mayHideOthers(strangers.get(attempt.token))) {
          strangers.clear();
          denials.clear();
          refused(doubt, attempt.node);
          return;
        }
        rejection = denials.get(settings.tokens().get(0));
      }
      due = free = 0;
    }

    /** Counts a 401 of each, and says whether a retry may yet reach another node. One or two endpoints may be balancers. */
    private boolean mayHideOthers(Set<Node> unaware) {
      if (endpoints.size() > 2) {
        return false;
      }
      if (unaware.stream().anyMatch(Node::holdsWaits)) {
        return doubts-- > 0;
      }
      return unaware.stream().map(node -> node.denials.isFinal()).toList().contains(false);
    }

    private void refused(VerdictException error, Node node) {
      refusal = error;
      node.refused();
      due = now() + pauseAfter(now() - began);
      boolean isRenewal = request.method().equals("PUT") && request.path().startsWith(LEADERS_PATH); // which has little time left after an outage
      free = Math.min(free, isRenewal && !shed ? due : now() + 1000 * (1 + Math.random()));
    }

    private void answered(Attempt attempt, Response response, VerdictException gone) {
      answeredBy = attempt.node;
      answeredBy.denials.clear();
      if (attempt.sent > firstSent && !shed) { // one node was in trouble, and not the cluster
        pace.budget = Math.min(pace.budget + paid + (refusal != null ? RETRY_REWARD : 0), RETRY_BUDGET);
      }
      pace.topUp(now());
      if (request.hold() == 0) {
        pace.observe(now() - attempt.sent);
        open.forEach(other -> other.node.suspect |= other.sent < attempt.sent); // it was overtaken
      }
      finish(response, gone);
    }

    private void finish(Response response, VerdictException error) {
      timer.cancel(false);
      // Other attempts stay open, to count against a silent node. After "undecided" or "in progress" a wait's twin is about to end too,
      // and to cancel it would cost a balancer its connection to the node.
      if (request.hold() > 0 && (response != null && response.statusCode() != 202 || error != null)) {
        open.forEach(attempt -> attempt.cancel.run());
      }
      reply.complete(new Reply(response, error, inDoubt, answeredBy));
    }
  }
}
