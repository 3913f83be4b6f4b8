package io.github.verdictproject.client;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Keeps the client apart from the JVM's common pool, all of whose threads the program's own work may hold for any time. */
final class Threads {
  /** For work that may block. No task waits for another. An idle thread soon ends, so a closed client leaves none. */
  static final ExecutorService SPARE = new ThreadPoolExecutor(0, Integer.MAX_VALUE, 2, TimeUnit.SECONDS, new SynchronousQueue<>(), task -> daemon("verdict worker", task));

  private Threads() {}

  static Thread daemon(String name, Runnable task) {
    var thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  /**
   * Waits until a future is done. On a thread of the common pool, the future's own get and join would meanwhile run the
   * program's other tasks, and return only after those. A queue runs none, and still lets the pool add a thread.
   */
  static void await(CompletableFuture<?> future) throws InterruptedException {
    var done = new ArrayBlockingQueue<Boolean>(1);
    future.whenComplete((value, error) -> done.add(true));
    done.take();
  }

  /** The same, but an interrupt is only passed on. */
  static void awaitThroughInterrupts(CompletableFuture<?> future) {
    try {
      await(future);
    } catch (InterruptedException e) {
      awaitThroughInterrupts(future);
      Thread.currentThread().interrupt();
    }
  }
}
