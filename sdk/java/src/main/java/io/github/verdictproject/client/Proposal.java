package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.VerdictException.Invalid;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A value offered for a slot, and the key that names the offer.
 *
 * <p>The winner's key and value win again whenever they are proposed, so rivals must share neither a key nor a Proposal.
 */
public record Proposal(String slot, byte[] value, String key) implements Serializable {
  private static final Pattern KEY = Pattern.compile("[!-~]([ -~]{0,126}[!-~])?");
  private static final SecureRandom KERNEL = kernel();

  /** Draws a fresh key if the one given is null or empty. */
  public Proposal {
    checkName(slot);
    if (value.length > 64 << 10) {
      throw new Invalid("the value has " + value.length + " bytes; use at most 64 KiB, or propose a reference to it");
    }
    value = value.clone();
    if (key == null || key.isEmpty()) {
      key = drawKey();
    } else if (!KEY.matcher(key).matches()) {
      throw new Invalid("a key must be up to 128 characters of printable ASCII, with no space at either end");
    }
  }

  /** Makes a proposal with a fresh key. */
  public Proposal(String slot, byte[] value) {
    this(slot, value, null);
  }

  /** Makes a proposal of text in UTF-8, with a fresh key. */
  public Proposal(String slot, String value) {
    this(slot, utf8(value));
  }

  @Override
  public byte[] value() {
    return value.clone();
  }

  /** Leaves out the key, since whoever has it can be told "won". */
  @Override
  public String toString() {
    return "Proposal[slot=" + slot + "]";
  }

  private static SecureRandom kernel() {
    try {
      return SecureRandom.getInstance("NativePRNGNonBlocking");
    } catch (NoSuchAlgorithmException e) { // as on Windows, where the default one's seeds come from the system
      return new SecureRandom();
    }
  }

  /**
   * Returns a random UUID. A seed is read from the kernel each time. UUID.randomUUID() uses a buffer in the process's
   * memory, which every process that starts from one snapshot shares, and two with one key would both be told that they won.
   */
  static String drawKey() {
    var bits = ByteBuffer.wrap(KERNEL.generateSeed(16));
    return new UUID(bits.getLong() & ~0xf000L | 0x4000L, bits.getLong() >>> 2 | Long.MIN_VALUE).toString();
  }

  static String checkName(String slot) {
    if (slot.isEmpty() || utf8(slot).length > 512 || slot.chars().anyMatch(Character::isISOControl)) {
      throw new Invalid("a slot's name must be 1 to 512 bytes of UTF-8 without control characters");
    }
    return slot;
  }

  /** Refuses what getBytes would turn into "?", which would give two names one slot. */
  static byte[] utf8(String text) {
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw new Invalid("the text has a lone surrogate, which UTF-8 cannot hold");
    }
    return text.getBytes(UTF_8);
  }
}
