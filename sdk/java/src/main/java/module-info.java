/** A client for Verdict, a replicated service of named write-once slots. */
module io.github.verdictproject.client {
  requires java.net.http;

  exports io.github.verdictproject.client;
}
