package io.github.verdictproject.client;

import java.net.http.HttpClient;
import java.util.Map;
import java.util.WeakHashMap;

/** The HttpClients that one node has used. Each keeps a thread and descriptors until it is stopped or collected. */
final class HttpClients {
  private final Map<HttpClient, ThreadGroup> made = new WeakHashMap<>();

  HttpClient build(HttpClient.Builder builder) {
    HttpClient client = builder.executor(Threads.SPARE).build(); // its own pool would outlast it by a minute
    made.put(client, Thread.currentThread().getThreadGroup());
    return client;
  }

  void stop() {
    made.forEach(HttpClients::stop);
    made.clear();
  }

  private static void stop(HttpClient client, ThreadGroup group) {
    try {
      HttpClient.class.getMethod("shutdownNow").invoke(client);
    } catch (ReflectiveOperationException beforeJava21) {
      // There a client closes its connections when its selector's thread ends. That thread has the number which ends the client's text.
      String name = client.toString().replaceFirst(".*\\((\\d+)\\)$", "HttpClient-$1-SelectorManager");
      var threads = new Thread[2 * group.activeCount() + 16];
      for (int i = group.enumerate(threads, false) - 1; i >= 0; i--) {
        if (threads[i].getName().equals(name)) {
          threads[i].interrupt();
        }
      }
    }
  }
}
