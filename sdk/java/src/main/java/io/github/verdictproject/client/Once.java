package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.VerdictClient.Action;
import io.github.verdictproject.client.VerdictClient.Outcome;
import io.github.verdictproject.client.VerdictException.Abandoned;
import io.github.verdictproject.client.VerdictException.Failed;
import io.github.verdictproject.client.VerdictException.InProgress;
import io.github.verdictproject.client.VerdictException.Invalid;
import io.github.verdictproject.client.VerdictException.Mismatch;
import io.github.verdictproject.client.VerdictException.NotRecorded;
import io.github.verdictproject.client.VerdictException.OutcomeUnknown;
import io.github.verdictproject.client.VerdictException.Unavailable;
import io.github.verdictproject.client.VerdictException.Undecided;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.charset.CodingErrorAction;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The steps of one call of {@code once}. docs/once.md gives the layout that all packages share. */
final class Once {
  private static final String RESULT = "once/1 result\n";
  private static final String FAILURE = "once/1 failure\n";
  private static final int MAX_NAME = 480;
  private static final int MAX_OWNER = 256;
  private static final int MAX_BODY = 65_000;
  private static final Pattern TIMEOUT = Pattern.compile("Timeout|DeadlineExceeded");
  private static final List<Class<?>> CUT_SHORT = List.of(
      Abandoned.class, CancellationException.class, InterruptedIOException.class, AsynchronousCloseException.class,
      Unavailable.class, OutcomeUnknown.class, InProgress.class, NotRecorded.class);

  /** The value of one slot. */
  private record Entry(String line, byte[] body) {
    static Entry parse(byte[] value) {
      String text = new String(value, ISO_8859_1);
      int end = text.indexOf('\n') + 1;
      return new Entry(text.substring(0, end), Arrays.copyOfRange(value, end, value.length));
    }

    /** Makes an entry with as much of a text as fits. */
    static Entry of(String line, String text, int size) {
      ByteBuffer body = ByteBuffer.allocate(size);
      UTF_8.newEncoder().onMalformedInput(CodingErrorAction.REPLACE).encode(CharBuffer.wrap(text), body, true);
      return new Entry(line, Arrays.copyOf(body.array(), body.position()));
    }

    byte[] bytes() {
      return ByteBuffer.allocate(line.length() + body.length).put(line.getBytes(UTF_8)).put(body).array();
    }
  }

  private final VerdictClient client;
  private final String name;
  private final String claim;
  private final double deadline;
  private long ownFence = -1;
  private byte[] result;
  private Exception ownError;

  Once(VerdictClient client, String name, byte[] request, double deadline) {
    if (name.isEmpty() || Proposal.utf8(name).length > MAX_NAME) {
      throw new Invalid("the name must have 1 to " + MAX_NAME + " bytes");
    }
    this.client = client;
    this.name = name;
    this.deadline = deadline;
    try {
      claim = "once/1 claim " + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(request)) + "\n";
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /** Claims the slot with this number, which is 0 or the fence to take over from. */
  Outcome claim(long number, Action action) {
    if (number > 0) {
      try {
        checkClaim(Entry.parse(client.withTimeout(left()).read(slot(number - 1))));
      } catch (Undecided e) {
        throw new Invalid("\"%s\" has no run %d to take over".formatted(name, number));
      }
    }
    if (action == null) { // it can replay a result, but must not claim
      try {
        return follow(number, Entry.parse(client.withTimeout(left()).read(slot(number))));
      } catch (Undecided e) {
        throw new Invalid("the action is null");
      }
    }
    String owner = System.getenv().getOrDefault("HOSTNAME", "a JVM") + " pid " + ProcessHandle.current().pid() + " at " + Instant.now();
    Decision decision = client.withTimeout(left()).propose(slot(number), Entry.of(claim, owner, MAX_OWNER).bytes());
    if (!decision.won()) {
      return follow(number, Entry.parse(decision.value()));
    }
    ownFence = number + 1;
    Entry end = Entry.parse(runAndRecord(action));
    try {
      return follow(ownFence, end);
    } catch (Invalid | Mismatch e) { // which would say that nothing has run
      throw new NotRecorded(ownFence, result, e);
    }
  }

  private byte[] runAndRecord(Action action) {
    Entry end;
    try {
      result = Objects.requireNonNullElse(action.run(ownFence), new byte[0]);
      if (result.length > MAX_BODY) {
        throw new Abandoned("the action succeeded, but its result is too large to record", null);
      }
      end = new Entry(RESULT, result);
    } catch (Abandoned e) {
      throw e;
    } catch (Exception e) {
      Set<Throwable> causes = causes(e, Collections.newSetFromMap(new IdentityHashMap<>()));
      if (causes.stream().anyMatch(InterruptedException.class::isInstance)) {
        Thread.currentThread().interrupt();
      }
      if (Thread.currentThread().isInterrupted() || causes.stream().anyMatch(Once::leavesDoubt)) {
        throw new Abandoned("the action was cut short, and may have taken effect", e);
      }
      ownError = e;
      end = Entry.of(FAILURE, Objects.requireNonNullElse(e.getMessage(), e.toString()), MAX_BODY);
    }
    try { // with join, since an interrupt must not keep work that is done from being recorded
      return client.withTimeout(VerdictClient.DEFAULT_TIMEOUT).proposeAsync(new Proposal(slot(ownFence), end.bytes())).join().value();
    } catch (RuntimeException e) {
      throw new NotRecorded(ownFence, result, e.getCause());
    }
  }

  /** Adds an exception and all behind it to a set. */
  private static Set<Throwable> causes(Throwable e, Set<Throwable> found) {
    if (e != null && found.add(e)) {
      causes(e.getCause(), found);
      Arrays.stream(e.getSuppressed()).forEach(suppressed -> causes(suppressed, found));
    }
    return found;
  }

  /** Says whether an exception shows only that the action was cut short. */
  private static boolean leavesDoubt(Throwable e) {
    // Timeouts have no common class, and gRPC has one class for every status.
    return CUT_SHORT.stream().anyMatch(kind -> kind.isInstance(e))
        || Stream.<Class<?>>iterate(e.getClass(), Objects::nonNull, Class::getSuperclass).anyMatch(kind -> TIMEOUT.matcher(kind.getSimpleName()).find())
        || e.getMessage() != null && e.getMessage().matches("(?s)(DEADLINE_EXCEEDED|CANCELLED)(: .*)?");
  }

  private Outcome follow(long number, Entry entry) {
    while (true) {
      boolean ran = number == ownFence;
      if (number > 0 && entry.line.equals(RESULT)) {
        return new Outcome(entry.body, number, ran);
      }
      if (number > 0 && entry.line.equals(FAILURE)) {
        throw new Failed(number, new String(entry.body, UTF_8), ran ? ownError : null);
      }
      checkClaim(entry);
      try {
        entry = Entry.parse(client.await(slot(++number), left()));
      } catch (VerdictException e) {
        // To an owner, Denied would say that nothing has run.
        throw ownFence > 0 || e instanceof Undecided || e instanceof Unavailable ? new InProgress(number, new String(entry.body, UTF_8), e) : e;
      }
    }
  }

  private void checkClaim(Entry entry) {
    if (!entry.line.matches("once/1 claim [0-9a-f]{64}\n")) {
      throw new Invalid("a slot of \"" + name + "\" holds no claim where one should be; check the name and any fence");
    }
    if (!entry.line.equals(claim)) {
      throw new Mismatch(name);
    }
  }

  private String slot(long number) {
    return name + "/once/" + number;
  }

  private Duration left() {
    return Duration.ofMillis((long) (deadline - Cluster.now()));
  }
}
