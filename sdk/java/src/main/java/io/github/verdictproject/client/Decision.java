package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A slot's decision. {@code won} is true for exactly one proposal, even among several of the same value. */
public record Decision(byte[] value, boolean won) {
  /** Returns the value as UTF-8. */
  public String text() {
    return new String(value, UTF_8);
  }
}
