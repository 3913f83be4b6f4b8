package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.VerdictClient.Action;
import io.github.verdictproject.client.VerdictClient.Outcome;
import io.github.verdictproject.client.VerdictException.Abandoned;
import io.github.verdictproject.client.VerdictException.Failed;
import io.github.verdictproject.client.VerdictException.FinalFailure;
import io.github.verdictproject.client.VerdictException.InProgress;
import io.github.verdictproject.client.VerdictException.Invalid;
import io.github.verdictproject.client.VerdictException.Mismatch;
import io.github.verdictproject.client.VerdictException.NotRecorded;
import io.github.verdictproject.client.VerdictException.NothingHappened;
import io.github.verdictproject.client.VerdictException.Released;
import io.github.verdictproject.client.VerdictException.Unavailable;
import io.github.verdictproject.client.VerdictException.Undecided;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The steps of one call of {@code once}. docs/once.md gives the layout that all packages share. */
final class Once {
  private static final Pattern LINE = Pattern.compile("once/2 (claim|result|failure|release) ([0-9a-f]{64}) ([1-9][0-9]{0,8})\n");
  private static final Pattern LAYOUT_1_LINE = Pattern.compile("once/1 (?:claim ([0-9a-f]{64})|(result|failure))\n");
  /** So many undecided slots in a row end a name's log, in which a restore can leave gaps. */
  private static final int LOOKAHEAD = 16;
  private static final int MAX_NAME = 480;
  private static final int MAX_OWNER = 256;
  private static final int MAX_BODY = 65_000;

  /** The record in one slot. */
  private record Entry(String kind, String digest, long fence, byte[] body, boolean layout1) {
    /** Returns null for a value that cannot be read. */
    static Entry decode(byte[] value, long number, Entry previous) {
      String text = new String(value, ISO_8859_1);
      byte[] body = Arrays.copyOfRange(value, text.indexOf('\n') + 1, value.length);
      Matcher line = LINE.matcher(text);
      if (line.lookingAt()) {
        return new Entry(line.group(1), line.group(2), Long.parseLong(line.group(3)), body, false);
      }
      line = LAYOUT_1_LINE.matcher(text);
      if (!line.lookingAt()) {
        return null;
      }
      if (line.group(1) != null) {
        return new Entry("claim", line.group(1), number + 1, body, true);
      }
      // In layout 1 only a claim names its request.
      return previous.layout1 ? new Entry(line.group(2), previous.digest, number, body, true) : null;
    }

    boolean isFinal() {
      return kind.equals("result") || kind.equals("failure");
    }

    String text() {
      return new String(body, UTF_8);
    }
  }

  private final VerdictClient client;
  private final String name;
  private final String digest;
  private final double deadline;
  private Entry last = new Entry("", "", 0, new byte[0], false);
  private long next; // the number of the slot after the last record

  Once(VerdictClient client, String name, byte[] request, double deadline) {
    if (name.isEmpty() || Proposal.utf8(name).length > MAX_NAME) {
      throw new Invalid("the name must have 1 to " + MAX_NAME + " bytes");
    }
    this.client = client;
    this.name = name;
    this.deadline = deadline;
    digest = HexFormat.of().formatHex(sha256(request));
  }

  static byte[] sha256(byte[] data) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(data);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /** Runs the action if it can claim the name, and else gives the recorded outcome. It supersedes the run takeOver, unless that is 0. */
  Outcome claim(long takeOver, Action action) {
    readToEnd();
    if (takeOver > last.fence) {
      throw new Invalid("\"%s\" has no run %d to take over".formatted(name, takeOver));
    }
    while (!last.isFinal()) {
      if (last.kind.equals("claim") && last.fence != takeOver) {
        advance(next, await(false));
        continue;
      }
      if (action == null) { // it can replay a result, but must not claim
        throw new Invalid("the action is null");
      }
      String owner = System.getenv().getOrDefault("HOSTNAME", "a JVM") + " pid " + ProcessHandle.current().pid() + " at " + Instant.now();
      Decision decision = client.withTimeout(left()).propose(proposal("claim", last.fence + 1, cut(owner, MAX_OWNER)));
      advance(next, decision.value());
      if (decision.won()) {
        return run(action);
      }
    }
    return outcome(false, null);
  }

  /** Finds the name's last record, past any gaps. */
  private void readToEnd() {
    long number = 0;
    while (number < next + LOOKAHEAD) {
      List<String> slots = LongStream.range(number, next + LOOKAHEAD).mapToObj(this::slot).toList();
      for (VerdictClient.Result<byte[]> answer : client.withTimeout(left()).readMany(slots, false)) {
        try {
          advance(number, answer.get());
        } catch (Undecided expected) {
          // a gap, or a slot after the end
        }
        if (last.isFinal()) {
          return;
        }
        number++;
      }
    }
  }

  /** Takes in the decision of a slot. */
  private void advance(long number, byte[] value) {
    Entry entry = Entry.decode(value, number, last);
    if (entry == null) {
      throw new Invalid("the slot \"" + slot(number) + "\" holds no record of once, or one whose claim was lost; read it to see what was done");
    }
    if (!entry.digest.equals(digest)) {
      throw new Mismatch(name);
    }
    last = entry;
    next = number + 1;
  }

  private Proposal proposal(String kind, long fence, byte[] body) {
    byte[] line = ("once/2 " + kind + " " + digest + " " + fence + "\n").getBytes(UTF_8);
    return new Proposal(slot(next), ByteBuffer.allocate(line.length + body.length).put(line).put(body).array());
  }

  private byte[] await(boolean hasRun) {
    try {
      return client.await(slot(next), left());
    } catch (VerdictException e) {
      // To an owner, Denied would say that nothing has run.
      throw hasRun || e instanceof Undecided || e instanceof Unavailable ? new InProgress(last.fence, last.text(), e) : e;
    }
  }

  /** Runs the action, whose claim has just won. */
  private Outcome run(Action action) {
    byte[] result;
    try {
      result = Objects.requireNonNullElse(action.run(last.fence), new byte[0]);
    } catch (FinalFailure | NothingHappened e) {
      return recordEnd(e instanceof FinalFailure ? "failure" : "release", cut(Objects.requireNonNullElse(e.getMessage(), e.toString()), MAX_BODY), e);
    } catch (Abandoned e) {
      throw e;
    } catch (Exception e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new Abandoned("the action declared no failure, and may have taken effect", e);
    }
    if (result.length > MAX_BODY) {
      throw new Abandoned("the action succeeded, but its result is too large to record", null);
    }
    return recordEnd("result", result, null);
  }

  /** Records a result, or what the action declared. No exception from here may say that nothing has run. */
  private Outcome recordEnd(String kind, byte[] body, Exception declared) {
    long fence = last.fence;
    byte[] result = declared == null ? body : null;
    Decision decision;
    try { // with join, since an interrupt must not keep work that is done from being recorded
      decision = client.withTimeout(VerdictClient.DEFAULT_TIMEOUT).proposeAsync(proposal(kind, fence, body)).join();
    } catch (RuntimeException e) {
      throw new NotRecorded(fence, result, e.getCause());
    }
    try {
      advance(next, decision.value());
      while (last.kind.equals("claim")) { // this run was superseded
        advance(next, await(true));
      }
    } catch (Invalid | Mismatch e) {
      throw new NotRecorded(fence, result, e);
    }
    if (last.kind.equals("release") && !decision.won()) { // that a later run did nothing says nothing of this run
      throw new NotRecorded(fence, result, null);
    }
    return outcome(decision.won(), decision.won() ? declared : null);
  }

  private Outcome outcome(boolean ran, Exception cause) {
    return switch (last.kind) {
      case "failure" -> throw new Failed(last.fence, last.text(), cause);
      case "release" -> throw new Released(last.fence, last.text(), cause);
      default -> new Outcome(last.body, last.fence, ran);
    };
  }

  /** Returns as much of a text as fits in some bytes of UTF-8. */
  private static byte[] cut(String text, int size) {
    ByteBuffer body = ByteBuffer.allocate(size);
    UTF_8.newEncoder().onMalformedInput(CodingErrorAction.REPLACE).encode(CharBuffer.wrap(text), body, true);
    return Arrays.copyOf(body.array(), body.position());
  }

  private String slot(long number) {
    return name + "/once/" + number;
  }

  private Duration left() {
    return Duration.ofMillis((long) (deadline - Cluster.now()));
  }
}
