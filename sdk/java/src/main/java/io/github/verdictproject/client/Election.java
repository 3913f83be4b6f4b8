package io.github.verdictproject.client;

import static io.github.verdictproject.client.Cluster.NEVER;
import static io.github.verdictproject.client.Cluster.now;
import static io.github.verdictproject.client.Terms.leaseTime;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Cluster.Limit;
import io.github.verdictproject.client.Cluster.Reply;
import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.Invalid;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Gives its terms to one holder after another. The nodes have the rules, and a holder only keeps time.
 * Any call may throw the {@link VerdictException}s Invalid, Denied, Conflict, Retired or Unavailable.
 */
public final class Election {
  private static final long POLL_MILLIS = 2000;
  private static final double RECOVERY_MILLIS = 3000;
  private static final double LEAST_GAP_MILLIS = 200;
  // These are shares of the lease, from when the last answered request was sent.
  private static final double LATEST_WIN = 0.4;
  private static final double HELD_FOR = 0.8;

  /** How an election stands. The term is 0 before the first, and held is false once its holder has resigned or fallen silent. */
  public record Leader(long term, boolean held, String holder) {}

  private record Answer(Leader leader, boolean won) {
    static Answer in(Reply reply) {
      String text = new String(reply.body("application/json"), UTF_8);
      try {
        Map<?, ?> said = Json.parse(text);
        return new Answer(new Leader(((Double) said.get("term")).longValue(), (Boolean) said.get("held"), (String) said.get("holder")), said.containsKey("token"));
      } catch (RuntimeException e) {
        throw Cluster.notVerdict();
      }
    }
  }

  private final Once.Shared shared;
  private final String name;
  private final double timeout;

  Election(Once.Shared shared, String name, Duration timeout) {
    this.shared = shared;
    this.name = Proposal.checkName(name);
    this.timeout = VerdictClient.millis(timeout);
  }

  /** Returns the latest term. */
  public Leader leader() {
    return ask(request("GET", "", 0), now() + timeout).leader;
  }

  /** Streams how the election stands, at once and after each change. It may pass over a short term, and waits through outages. Throws Sealed. */
  public Stream<Leader> observe() {
    return Stream.iterate(awaitChange(new Leader(0, true, ""), NEVER), known -> awaitChange(known, NEVER)); // no election has the first
  }

  private Leader awaitChange(Leader known, double deadline) {
    Leader found = known;
    while (found.equals(known)) {
      found = ask(request("GET", "?wait=" + POLL_MILLIS + "ms&term=" + known.term + "&held=" + known.held, POLL_MILLIS), deadline).leader;
    }
    return found;
  }

  /**
   * Waits to win a term, through outages too. Throws Unavailable on an interrupt, or Sealed.
   *
   * @param holder for observers, such as an address
   * @param lease how long rivals wait if this client falls silent, from 1 s to 7 days
   */
  public Term campaign(String holder, Duration lease) {
    return campaign(holder, lease, NEVER);
  }

  /** The same, but throws Unavailable after some time. */
  public Term campaign(String holder, Duration lease, Duration patience) {
    return campaign(holder, lease, now() + VerdictClient.millis(patience));
  }

  private Term campaign(String holder, Duration lease, double deadline) {
    if (lease.compareTo(Duration.ofSeconds(1)) < 0 || lease.compareTo(Duration.ofDays(7)) > 0) {
      throw new Invalid("give a lease from 1 s to 7 days");
    }
    String token = Proposal.drawKey(); // which is kept until it is spent, since a late copy of any of its requests may win
    while (true) {
      String query = "?holder=" + URLEncoder.encode(holder, UTF_8) + "&lease=" + lease.toMillis() + "ms&token=" + token;
      double sent = leaseTime();
      try {
        shared.heartbeat().cluster.connect();
        Answer answer = ask(request("POST", query, 0), deadline);
        if (answer.won && leaseTime() < sent + LATEST_WIN * lease.toMillis()) {
          return new Term(answer.leader.term, token, lease.toMillis()).begin(sent);
        }
        // The lease counts from when a request was sent. If it has run out, only a repeated campaign shows that no rival has won. Renewals go on meanwhile.
        while (answer.won) {
          Term term = new Term(answer.leader.term, token, lease.toMillis()).begin(leaseTime());
          boolean isHeld = false;
          try {
            answer = ask(request("POST", query, 0), deadline);
            isHeld = answer.won && term.held();
          } finally {
            if (!isHeld) {
              term.over.complete(null);
            }
          }
          if (isHeld) {
            return term;
          }
        }
        if (answer.leader.held) {
          awaitChange(answer.leader, deadline);
        }
      } catch (Invalid e) {
        if (!e.isDeposed) { // or else it has won a term, which has ended before the answer came
          throw e;
        }
        token = Proposal.drawKey();
      } catch (Unavailable e) {
        throw new Unavailable("no term was won: " + e.getMessage());
      }
    }
  }

  private Request renewal(String token) {
    Request renewal = request("PUT", "?token=" + token, 0);
    renewal.headers().put("Idempotency-Key", token); // without one HAProxy gives it a connection of its own
    return renewal;
  }

  private Request request(String method, String query, long hold) {
    var headers = new HashMap<>(Map.of("Verdict-Slot", VerdictClient.nameHeader(name)));
    return new Request(method, VerdictClient.path(Cluster.LEADERS_PATH, name) + query, headers, method.equals("GET") ? null : new byte[0], hold);
  }

  private Answer ask(Request request, double deadline) {
    Limit limit = shared.cluster().new Limit(deadline);
    return Answer.in(VerdictClient.block(limit, limit.ask(request)));
  }

  /** A term that this client has won, and renews. */
  public final class Term implements AutoCloseable {
    private final long number;
    private final String token;
    private final double lease;
    private final Cluster lane = shared.heartbeat().cluster;
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private volatile double until = NEVER;
    private volatile Future<?> timer = CompletableFuture.completedFuture(null);

    private Term(long number, String token, double lease) {
      this.number = number;
      this.token = token;
      this.lease = lease;
    }

    private Term begin(double sent) {
      shared.terms().add(over, this::held);
      over.thenRun(() -> timer.cancel(false)); // which would keep the thread
      extend(sent);
      return this;
    }

    private void extend(double sent) {
      if (held()) {
        until = sent + HELD_FOR * lease;
        timer = lane.after(sent + renewalGap() - leaseTime(), this::renew);
      }
      if (over.isDone()) {
        timer.cancel(false);
      }
    }

    /** The gap between renewals and the recovery after an outage share a fifth of the lease, so that a term outlasts an outage of three fifths. */
    private double renewalGap() {
      return Math.max(lease / 5 - RECOVERY_MILLIS, Math.max(lease / 20, LEAST_GAP_MILLIS));
    }

    private void renew() {
      if (held()) {
        double sent = leaseTime();
        lane.new Limit(now() + until - sent).ask(renewal(token)).thenApply(Answer::in).thenRun(() -> extend(sent)).exceptionally(error -> {
          over.complete(null);
          return null;
        });
      }
    }

    /** Pass this to whatever the leader changes, and have that refuse a lower one than it has seen: a process can be paused between a check and a write. */
    public long number() {
      return number;
    }

    /** Says whether the term lasts. This reads the clock, so it is also right just after a pause or a suspension. */
    public boolean held() {
      if (leaseTime() >= until || lane.closed) {
        over.complete(null);
      }
      return !over.isDone();
    }

    /** Completes when the term is over: on a resignation, when the client is closed, or a fifth of the lease before a rival may take over. */
    public CompletableFuture<Void> ended() {
      return over.thenRunAsync(() -> {}, Threads.SPARE);
    }

    /** Ends the term, and lets a rival win at once. So stop the leader's work first. If it throws, rivals wait for the lease. */
    public void resign() {
      over.complete(null);
      ask(request("DELETE", "?token=" + token, 0), now() + timeout);
    }

    /** Resigns, and throws nothing. */
    @Override
    public void close() {
      try {
        resign();
      } catch (VerdictException e) {
        // Rivals wait for the lease.
      }
    }
  }
}
