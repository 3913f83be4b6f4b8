package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * One decision of a listing.
 *
 * @param winner the identity whose proposal won; empty without TLS
 * @param key that proposal's key; empty if the winner is another identity than the reader
 * @param at when a node first saw that proposal, by its own clock
 */
public record Listed(String slot, byte[] value, String winner, String key, Instant at) {
  /** Returns the value as UTF-8. */
  public String text() {
    return new String(value, UTF_8);
  }

  /**
   * Some decisions, perhaps none. {@code next} is the cursor of the next page, and empty on the last.
   * {@code retired} has the ranges of slots whose decisions are no longer known, and are left out.
   */
  public record Page(List<Listed> decisions, String next, List<Map<?, ?>> retired) {
    static Page parse(byte[] body) {
      try {
        Map<?, ?> page = Json.parse(new String(body, UTF_8));
        List<Listed> decisions = ((List<?>) page.get("decisions")).stream().map(each -> of((Map<?, ?>) each)).toList();
        List<?> retired = page.get("retired") instanceof List<?> ranges ? ranges : List.of();
        return new Page(decisions, page.get("next").toString(), retired.stream().<Map<?, ?>>map(range -> (Map<?, ?>) range).toList());
      } catch (RuntimeException e) {
        throw Cluster.notVerdict();
      }
    }
  }

  static Listed of(Map<?, ?> json) {
    return new Listed((String) json.get("slot"), bytes(json, "value"), new String(bytes(json, "winner"), UTF_8),
        new String(bytes(json, "key"), UTF_8), Instant.parse((String) json.get("at")));
  }

  /** Returns what a field holds, or its twin that ends in _base64, or nothing. */
  static byte[] bytes(Map<?, ?> json, String field) {
    if (json.get(field + "_base64") instanceof String encoded) {
      return Base64.getDecoder().decode(encoded);
    }
    return json.get(field) instanceof String text ? text.getBytes(UTF_8) : new byte[0];
  }
}
