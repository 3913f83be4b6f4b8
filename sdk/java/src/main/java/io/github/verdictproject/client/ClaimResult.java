package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.Cluster.Reply;
import java.util.Map;
import java.util.Objects;

/** A claim has won all its names. Or else it holds none, and name is one that the claim of owner holds. */
public record ClaimResult(boolean won, String name, String owner) {
  static ClaimResult in(Reply reply) {
    String text = new String(reply.body("application/json"), UTF_8);
    try {
      Map<?, ?> answer = Json.parse(text);
      return new ClaimResult(Boolean.TRUE.equals(answer.get("won")), Objects.toString(answer.get("name"), ""), answer.get("owner").toString());
    } catch (RuntimeException e) {
      throw Cluster.notVerdict();
    }
  }
}
