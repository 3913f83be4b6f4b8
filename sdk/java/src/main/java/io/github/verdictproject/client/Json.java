package io.github.verdictproject.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The little JSON that batches and problems need, since the JDK has none. A number is read as a Double. */
final class Json {
  private final String text;
  private int at;

  private Json(String text) {
    this.text = text;
  }

  /** Reads an object, or throws a RuntimeException. */
  static Map<?, ?> parse(String text) {
    return (Map<?, ?>) new Json(text).value();
  }

  /** Quotes a text that has no control characters. */
  static String quote(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private Object value() {
    if (skip("{")) {
      Map<Object, Object> object = new HashMap<>();
      for (; !skip("}"); skip(",")) {
        Object name = value();
        skip(":");
        object.put(name, value());
      }
      return object;
    }
    if (skip("[")) {
      List<Object> array = new ArrayList<>();
      for (; !skip("]"); skip(",")) {
        array.add(value());
      }
      return array;
    }
    if (skip("\"")) {
      return string();
    }
    int start = at;
    while (",]} \t\r\n".indexOf(text.charAt(at)) < 0) {
      at++;
    }
    String word = text.substring(start, at);
    return switch (word) {
      case "true", "false" -> Boolean.valueOf(word);
      case "null" -> null;
      default -> Double.valueOf(word);
    };
  }

  private String string() {
    var out = new StringBuilder();
    for (char c; (c = text.charAt(at++)) != '"'; ) {
      if (c != '\\') {
        out.append(c);
      } else if ((c = text.charAt(at++)) != 'u') {
        out.append("\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(c)));
      } else {
        out.append((char) Integer.parseInt(text, at, at + 4, 16));
        at += 4;
      }
    }
    return out.toString();
  }

  private boolean skip(String token) {
    while (Character.isWhitespace(text.charAt(at))) {
      at++;
    }
    boolean found = text.startsWith(token, at);
    at += found ? token.length() : 0;
    return found;
  }
}
