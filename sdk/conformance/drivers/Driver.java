import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Chain;
import io.github.verdictproject.client.Decision;
import io.github.verdictproject.client.Election;
import io.github.verdictproject.client.Listed;
import io.github.verdictproject.client.Proposal;
import io.github.verdictproject.client.Update;
import io.github.verdictproject.client.VerdictClient;
import io.github.verdictproject.client.VerdictException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes the calls that the conformance suite asks for: see driver_test.go. */
public class Driver {
  static final VerdictClient shared = VerdictClient.fromEnvironment();
  static final Map<String, CompletableFuture<List<byte[]>>> endings = new ConcurrentHashMap<>();
  static final Map<String, Thread> callers = new ConcurrentHashMap<>();

  public static void main(String[] unused) throws IOException {
    // To start a thread waits until that has had a processor. On a busy machine, the last of a hundred calls would begin seconds late.
    var threads = (ThreadPoolExecutor) Executors.newCachedThreadPool();
    threads.setCorePoolSize(128);
    threads.execute(threads::prestartAllCoreThreads);
    var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = lines.readLine()) != null; ) {
      String[] words = line.split("\t", -1);
      String number = words[0];
      List<byte[]> args = Arrays.stream(words).skip(3).map(HexFormat.of()::parseHex).toList();
      switch (words[1]) {
        case "end" -> endings.remove(number).complete(args);
        case "close" -> {
          shared.close();
          System.out.println(number + "\tclosed");
        }
        case "cancel" -> callers.get(number).interrupt();
        default -> threads.execute(() -> {
          callers.put(number, Thread.currentThread());
          System.out.println(number + "\t" + describe(() -> invoke(number, words[1], Duration.ofMillis(Long.parseLong(words[2])), args)));
          callers.remove(number);
        });
      }
    }
    System.exit(0);
  }

  static Object invoke(String number, String op, Duration timeout, List<byte[]> args) {
    VerdictClient client = (op.equals("onceNow") ? shared.withoutWaiting() : shared).withTimeout(timeout);
    String slot = text(args.get(0));
    VerdictClient.Action action = fence -> act(number, slot, fence);
    return switch (op) {
      case "propose" -> client.propose(new Proposal(slot, args.get(1), text(args.get(2))));
      case "claim" -> {
        var result = client.claim(slot, args.stream().skip(2).map(Driver::text).toList(), text(args.get(1)));
        yield word(result.won() ? "won" : "lost", result.name(), result.owner());
      }
      case "holder" -> word("value", client.holder(slot));
      case "chain" -> callChain(client.chain(slot), args);
      case "election" -> callElection(number, client.election(slot), timeout, args);
      case "read" -> client.read(slot);
      case "wait" -> client.await(slot, timeout);
      case "list" -> client.list(slot, Instant.ofEpochMilli(Long.parseLong(text(args.get(1))))).map(Driver::listed).collect(Collectors.joining("", "end", ""));
      case "retired" -> word("retired", client.listPage(slot, null, "").retired().stream().map(range -> range.get("prefix")).toArray());
      case "watch" -> follow(client.watch(slot, text(args.get(1)), args.get(2).length > 0, timeout), text(args.get(3)));
      case "readMany" -> client.readMany(args.stream().map(Driver::text).toList());
      case "proposeMany" -> client.proposeMany(
          IntStream.range(0, args.size() / 2).mapToObj(i -> new Proposal(text(args.get(2 * i)), args.get(2 * i + 1))).toList());
      default -> text(args.get(2)).equals("0")
          ? client.once(slot, args.get(1), lease(args), action)
          : client.takeOver(slot, args.get(1), Long.parseLong(text(args.get(2))), lease(args), action);
    };
  }

  static String callChain(Chain chain, List<byte[]> args) {
    return switch (text(args.get(1))) {
      case "append" -> word("number", args.get(4).length == 0
          ? chain.append(args.get(2), text(args.get(3)))
          : chain.appendAfter(number(args.get(4)), args.get(2), text(args.get(3))));
      case "trim" -> word("number", chain.trim(number(args.get(2))));
      case "head" -> entries(Stream.of(chain.head()));
      case "read" -> entries(chain.read(number(args.get(2)), number(args.get(3)), Duration.ZERO).stream());
      default -> entries(chain.follow(number(args.get(2))).limit(number(args.get(3))));
    };
  }

  static String callElection(String number, Election election, Duration timeout, List<byte[]> args) {
    if (!text(args.get(1)).equals("campaign")) {
      Stream<Election.Leader> all = text(args.get(1)).equals("leader") ? Stream.of(election.leader()) : election.observe().limit(number(args.get(2)));
      return word("leaders", all.flatMap(each -> Stream.of(each.term(), each.held(), each.holder())).toArray());
    }
    Election.Term term = election.campaign(text(args.get(2)), lease(args), timeout);
    endings.computeIfAbsent(number, unused -> new CompletableFuture<>()).thenRun(term::resign);
    System.out.println(number + "\t" + word("running", term.number()));
    term.ended().join();
    return word("over", term.held());
  }

  static String entries(Stream<Chain.Entry> all) {
    return word("entries", all.flatMap(entry -> Stream.of(entry.number(), entry.value())).toArray());
  }

  static int number(byte[] digits) {
    return Integer.parseInt(text(digits));
  }

  static Duration lease(List<byte[]> args) {
    return args.size() > 3 ? Duration.ofMillis(Long.parseLong(text(args.get(3)))) : null;
  }

  static String follow(Iterable<Update> updates, String last) {
    var events = new StringBuilder();
    Instant until = Instant.MAX;
    for (Update update : updates) {
      update.decisions().forEach(d -> events.append(listed(d)));
      update.retired().forEach(range -> events.append("\t" + word("retired", range.get("prefix"))));
      update.conflicts().forEach(slot -> events.append("\t" + word("conflict", slot)));
      until = update.decisions().stream().filter(d -> d.slot().equals(last)).map(Listed::at).findAny().orElse(until);
      if (last.isEmpty() || update.complete() != null && update.complete().isAfter(until)) {
        return word("cursor", update.cursor()) + events;
      }
    }
    throw new AssertionError("a watch has no end");
  }

  static byte[] act(String number, String name, long fence) throws Exception {
    var ending = new CompletableFuture<List<byte[]>>();
    endings.put(number, ending);
    System.out.println(number + "\t" + word("running", fence));
    byte[] value = ending.get().get(1);
    String how = text(ending.get().get(0));
    if (how.equals("return") || how.equals("nothing")) {
      return how.equals("return") ? value : null;
    }
    if (how.equals("wait in vain")) {
      return VerdictClient.fromEnvironment().await("never", Duration.ofSeconds(1));
    }
    if (how.equals("lose a step's result")) {
      shared.once(name + "/step", value, inner -> new byte[65_001]);
    }
    Exception error = switch (how) {
      case "fail unprintably" -> new VerdictException.FinalFailure(null);
      case "abandon" -> new VerdictException.Abandoned("", null);
      case "fail" -> new VerdictException.FinalFailure(text(value));
      case "release" -> new VerdictException.NothingHappened(text(value));
      case "time out" -> new HttpTimeoutException("");
      case "cancel" -> new CancellationException();
      case "interrupt" -> new InterruptedException();
      case "no answer" -> noAnswer();
      default -> new IOException(text(value));
    };
    if (text(value).equals("nested")) {
      shared.once(name + "/step", value, inner -> {
        throw error;
      });
    }
    var group = new IOException("no payment");
    group.addSuppressed(error);
    throw Map.of("wrapped", new IOException("no payment", error), "among others", (Exception) group).getOrDefault(text(value), error);
  }

  static Exception noAnswer() {
    var closed = VerdictClient.fromEnvironment();
    closed.close();
    try {
      throw new AssertionError(closed.read("slot"));
    } catch (VerdictException.Unavailable e) {
      return e;
    }
  }

  static String describe(Supplier<?> call) {
    try {
      Object result = call.get();
      if (result instanceof String described) {
        return described;
      }
      if (result instanceof List<?> results) {
        return results.stream().map(each -> describe(((VerdictClient.Result<?>) each)::get)).collect(Collectors.joining("\t"));
      }
      if (result instanceof VerdictClient.Outcome outcome) {
        return word(outcome.ran() ? "ran" : "replayed", outcome.value(), outcome.fence());
      }
      return result instanceof Decision decision ? word(decision.won() ? "won" : "lost", decision.value()) : word("value", result);
    } catch (VerdictException.OutcomeUnknown e) {
      return word("OutcomeUnknown", e.proposal().key());
    } catch (VerdictException.NotRecorded e) {
      return word("NotRecorded", e.fence(), e.value() == null ? "" : e.value());
    } catch (VerdictException.ResultLost e) {
      return word("ResultLost", e.fence());
    } catch (VerdictException.Failed e) {
      return word("Failed", e.reason(), e.fence());
    } catch (RuntimeException e) {
      return word(e.getClass().getSimpleName(), e instanceof VerdictException.OfRun run ? run.fence() : e);
    }
  }

  static String listed(Listed d) {
    return "\t" + word("listed", d.slot(), d.value(), d.winner(), d.key(), d.at().toEpochMilli());
  }

  static String word(String kind, Object... fields) {
    return kind + Arrays.stream(fields)
        .map(field -> "," + HexFormat.of().formatHex(field instanceof byte[] bytes ? bytes : field.toString().getBytes(UTF_8)))
        .collect(Collectors.joining());
  }

  static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }
}
