package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Cluster.Problem;
import io.github.verdictproject.client.Cluster.Reply;
import io.github.verdictproject.client.Node.Request;
import io.github.verdictproject.client.VerdictException.Unavailable;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Sends calls in requests that a node will take, and sends again those that it refuses. */
final class Batch {
  private static final int MAX_CALLS = 1000;
  private static final int MAX_CHARS = 1 << 20;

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

  private Batch() {}

  static void run(Cluster cluster, Cluster.Limit limit, List<Call> calls) {
    double began = Cluster.now();
    while (true) {
      for (int end = 0; end < calls.size(); ) {
        int start = end;
        for (int size = 0; end < calls.size() && end - start < MAX_CALLS && size < MAX_CHARS; end++) {
          size += calls.get(end).json.length();
        }
        ask(cluster, limit, calls.subList(start, end));
      }
      calls = calls.stream().filter(call -> call.error instanceof Unavailable).toList();
      double pause = Cluster.pauseAfter(Cluster.now() - began);
      if (calls.isEmpty() || Cluster.now() + pause >= limit.deadline || limit.aborted || cluster.closed) {
        return;
      }
      LockSupport.parkNanos((long) (pause * 1e6));
    }
  }

  private static void ask(Cluster cluster, Cluster.Limit limit, List<Call> calls) {
    byte[] body = calls.stream().map(call -> call.json).collect(Collectors.joining(",", "{\"calls\":[", "]}")).getBytes(UTF_8);
    Reply reply = VerdictClient.block(limit, limit.ask(new Request("POST", "/v2/batch", Map.of("Content-Type", "application/json"), body, 0)));
    try {
      var results = (List<?>) Json.parse(new String(reply.body("application/json"), UTF_8)).get("results");
      if (results.size() != calls.size()) {
        throw Cluster.notVerdict();
      }
      for (int i = 0; i < calls.size(); i++) {
        settle(calls.get(i), (Map<?, ?>) results.get(i), reply.inDoubt());
      }
      if (calls.stream().anyMatch(call -> call.error instanceof Unavailable)) {
        cluster.thread.execute(reply.node()::refused);
      }
    } catch (RuntimeException e) {
      for (Call call : calls) {
        call.error = e instanceof VerdictException error ? error : Cluster.notVerdict();
        call.inDoubt |= reply.inDoubt() > 0;
      }
    }
  }

  static boolean refusesEveryCall(byte[] body) {
    try {
      return new String(body, 0, Math.min(body.length, 32), UTF_8).startsWith("{\"results\":[{\"problem\"")
          && ((List<?>) Json.parse(new String(body, UTF_8)).get("results")).stream()
              .allMatch(result -> ((Map<?, ?>) result).get("problem") instanceof Map<?, ?> problem && errorOf(problem) instanceof Unavailable);
    } catch (RuntimeException e) {
      return false;
    }
  }

  private static VerdictException errorOf(Map<?, ?> problem) {
    return new Problem((String) problem.get("type"), ((Double) problem.get("status")).intValue(), (String) problem.get("detail")).error();
  }

  private static void settle(Call call, Map<?, ?> result, int attemptsInDoubt) {
    if (result.get("problem") instanceof Map<?, ?> problem) {
      call.error = errorOf(problem);
      call.inDoubt |= attemptsInDoubt > (call.error instanceof Unavailable ? 0 : 1);
    } else {
      call.error = null;
      call.result = (Map<?, ?>) result.get(result.containsKey("read") ? "read" : "propose");
    }
  }
}
