package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a watch has learnt since its last update, perhaps nothing.
 *
 * @param retired ranges of slots whose decisions are no longer known, and may be missing from the watch
 * @param conflicts slots that were decided twice; do not act on them
 * @param cursor where to go on from; store it only after dealing with the rest
 * @param complete every decision that any client was told before this time has now been given; or null
 * @param waiting why some group makes no progress; or empty
 */
public record Update(List<Listed> decisions, List<Map<?, ?>> retired, List<String> conflicts, String cursor, Instant complete, String waiting) {
  static Update parse(byte[] body) {
    try {
      Map<?, ?> page = Json.parse(new String(body, UTF_8));
      var update = new Update(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), page.get("cursor").toString(),
          page.get("complete") instanceof String time ? Instant.parse(time) : null, page.get("waiting") instanceof String why ? why : "");
      for (Object each : (List<?>) page.get("events")) {
        Map<?, ?> event = (Map<?, ?>) each;
        if (event.containsKey("slot")) {
          update.decisions.add(Listed.of(event));
        } else if (event.get("retired") instanceof Map<?, ?> range) {
          update.retired.add(range);
        } else if (event.get("conflict") instanceof String slot) {
          update.conflicts.add(slot);
        }
      }
      return update;
    } catch (RuntimeException e) {
      throw Cluster.notVerdict();
    }
  }
}
