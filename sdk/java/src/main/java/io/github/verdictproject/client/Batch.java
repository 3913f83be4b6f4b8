package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Cluster.Problem;
import io.github.verdictproject.client.Cluster.Reply;
import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Sends a batch in parts that the nodes will take, and sends again the calls that they refuse. sdk/README.md gives the rules. */
final class Batch {
  private static final int MOST_CALLS = 1000;
  private static final int LEAST_BYTES = 128 << 10;
  private static final int MOST_BYTES = 1 << 20;
  private static final double PART_TIME = 250; // milliseconds that a part of more than the least bytes should take
  private static final double CAUTION_LASTS = 5000; // milliseconds after a 429 before parts grow again
  private static final String LEFT_OUT = "urn:verdict:problem:answer-too-large";

  /** How much a client puts in one request. All its batches share that, as they share its rate limit and its link. */
  static final class PartSize {
    private volatile int calls = MOST_CALLS;
    private volatile double bytes = LEAST_BYTES;
    private double growAt;
    private volatile double pacedAt = Double.NEGATIVE_INFINITY; // when calls of any batch were last let in, soon after a 429 or while others waited for their turn

    private synchronized void observe(int sent, int shed, int size, double took, boolean crowded) {
      if (size >= bytes || took > PART_TIME) {
        bytes = Math.min(Math.max(size * PART_TIME / took, LEAST_BYTES), MOST_BYTES);
      }
      if (shed > 0) { // of the calls that a rate limit lets in at once, half were saved up
        calls = Math.max((sent > shed ? sent - shed : calls) / 2, 1);
        growAt = Cluster.now() + CAUTION_LASTS;
      } else if (Cluster.now() >= growAt) {
        calls = Math.min(calls + calls / 4 + 1, MOST_CALLS);
      }
      if (shed < sent && (Cluster.now() < growAt || crowded)) {
        pacedAt = Cluster.now();
      }
    }
  }

  /** One call, and in the end its result or its error. */
  static final class Call {
    private final String json;
    Map<?, ?> result;
    VerdictException error;
    boolean inDoubt; // an attempt may take effect in spite of the error

    Call(Proposal p) {
      json = "{\"propose\":{\"slot\":" + Json.quote(p.slot()) + ",\"key\":" + Json.quote(p.key())
          + ",\"value_base64\":\"" + Base64.getEncoder().encodeToString(p.value()) + "\"}}";
    }

    Call(String slot) {
      json = "{\"read\":{\"slot\":" + Json.quote(Proposal.checkName(slot)) + "}}";
    }

    byte[] value() {
      return Listed.bytes(result, "value");
    }
  }

  private final Cluster cluster;
  private final Deque<Call> pending;
  private int fitting = MOST_CALLS; // how many of this batch's results are likely to fit one answer

  Batch(Cluster cluster, List<Call> calls) {
    this.cluster = cluster;
    pending = new ArrayDeque<>(calls);
    var unsent = new Unavailable("the batch ended before the call was sent");
    calls.forEach(call -> call.error = unsent);
  }

  /** The timeout begins anew with each answer. */
  void run(double timeout) {
    double progressAt = Cluster.now();
    double refusedSince = Cluster.NEVER; // the first refusal of a whole part since the last answer
    while (!pending.isEmpty() && Cluster.now() < progressAt + timeout && !Thread.currentThread().isInterrupted() && !cluster.closed) {
      var limit = cluster.new Limit(progressAt + timeout);
      limit.wasRefused = refusedSince < Cluster.NEVER;
      Fate fate = sendPart(limit);
      if (fate == Fate.ANSWERED) {
        refusedSince = Cluster.NEVER;
      } else if (fate == Fate.REFUSED) {
        refusedSince = Math.min(refusedSince, Cluster.now());
        if (Cluster.now() >= refusedSince + timeout) { // its waits for a turn would renew the timeout for ever
          break;
        }
      }
      if (fate != Fate.REFUSED) {
        progressAt = fate == Fate.ANSWERED ? Cluster.now() : Math.max(progressAt, cluster.partSize.pacedAt);
      }
      if (fate != Fate.ANSWERED) {
        LockSupport.parkNanos((long) (1e6 * Math.min(Cluster.pauseAfter(Cluster.now() - progressAt), progressAt + timeout - Cluster.now())));
      }
    }
  }

  /** Some of a part's calls were answered or rejected; or the client's other batches may be using its rate; or neither. */
  private enum Fate { ANSWERED, CROWDED_OUT, REFUSED }

  private Fate sendPart(Cluster.Limit limit) {
    List<Call> part = new ArrayList<>();
    for (int size = 0; !pending.isEmpty() && part.size() < Math.min(cluster.partSize.calls, fitting) && size < cluster.partSize.bytes; ) {
      size += pending.peek().json.length();
      part.add(pending.poll());
    }
    byte[] body = part.stream().map(call -> call.json).collect(Collectors.joining(",", "{\"calls\":[", "]}")).getBytes(UTF_8);
    int room = (int) Math.ceil(cluster.partSize.bytes);
    // With this preference a node refuses the calls over a rate limit. Otherwise it would hold the request, and look frozen.
    var headers = Map.of("Content-Type", "application/json", "Prefer", "wait=0", "Verdict-Max-Answer-Bytes", Integer.toString(room));
    double sent = Cluster.now();
    Reply reply = VerdictClient.block(limit, limit.ask(new Request("POST", "/v2/batch", headers, body, 0)));
    double took = Cluster.now() - sent;
    Deque<Call> shed = new ArrayDeque<>();
    List<Call> refused = new ArrayList<>();
    Deque<Call> leftOut = new ArrayDeque<>();
    byte[] answer;
    try {
      answer = reply.body("application/json");
      var results = (List<?>) Json.parse(new String(answer, UTF_8)).get("results");
      if (results.size() != part.size()) {
        throw Cluster.notVerdict();
      }
      for (int i = 0; i < part.size(); i++) {
        Problem problem = note(part.get(i), (Map<?, ?>) results.get(i), reply.inDoubt());
        if (part.get(i).error instanceof Unavailable) {
          (LEFT_OUT.equals(problem.type()) ? leftOut : problem.status() == 429 ? shed : refused).add(part.get(i));
        }
      }
    } catch (RuntimeException e) {
      for (Call call : part) {
        call.error = e instanceof VerdictException error ? error : Cluster.notVerdict();
        call.inDoubt |= reply.inDoubt() > 0;
      }
      if (!(e instanceof Unavailable)) {
        return Cluster.now() < limit.deadline ? Fate.ANSWERED : Fate.REFUSED;
      }
      new ArrayDeque<>(part).descendingIterator().forEachRemaining(pending::addFirst);
      return Fate.CROWDED_OUT;
    }
    cluster.partSize.observe(part.size(), shed.size(), Math.max(Math.max(body.length, answer.length), leftOut.isEmpty() ? 0 : room), took, cluster.batches.crowded);
    if (!shed.isEmpty()) {
      cluster.thread.execute(() -> cluster.batches.slowDown(Cluster.now() + CAUTION_LASTS));
    }
    fitting = (leftOut.isEmpty() ? Math.min(2 * fitting, MOST_CALLS) : part.size() - leftOut.size()) + 1;
    leftOut.descendingIterator().forEachRemaining(pending::addFirst);
    shed.descendingIterator().forEachRemaining(pending::addFirst);
    pending.addAll(refused); // last, so that a group that has stopped holds up no other
    if (shed.size() + refused.size() > 0) {
      cluster.thread.execute(reply.node()::refused);
    }
    if (shed.size() + refused.size() + leftOut.size() < part.size()) {
      return Fate.ANSWERED;
    }
    return shed.isEmpty() ? Fate.REFUSED : Fate.CROWDED_OUT;
  }

  static boolean refusesEveryCall(byte[] body) {
    try {
      return new String(body, 0, Math.min(body.length, 32), UTF_8).startsWith("{\"results\":[{\"problem\"")
          && ((List<?>) Json.parse(new String(body, UTF_8)).get("results")).stream()
              .allMatch(result -> ((Map<?, ?>) result).get("problem") instanceof Map<?, ?> problem && problemOf(problem).error() instanceof Unavailable);
    } catch (RuntimeException e) {
      return false;
    }
  }

  private static Problem problemOf(Map<?, ?> document) {
    return new Problem((String) document.get("type"), ((Double) document.get("status")).intValue(), (String) document.get("detail"));
  }

  /** Gives a call its result or its error, and returns the problem, if there is one. */
  private static Problem note(Call call, Map<?, ?> result, int attemptsInDoubt) {
    if (result.get("problem") instanceof Map<?, ?> document) {
      Problem problem = problemOf(document);
      call.error = problem.error();
      call.inDoubt |= attemptsInDoubt > (call.error instanceof Unavailable ? 0 : 1);
      return problem;
    }
    call.error = null;
    call.result = (Map<?, ?>) result.get(result.containsKey("read") ? "read" : "propose");
    return null;
  }
}
