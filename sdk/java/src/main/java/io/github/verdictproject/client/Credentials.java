package io.github.verdictproject.client;

import io.github.verdictproject.client.VerdictException.Invalid;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * The last good contents of a client's authority, credential and revocations. The identity never changes: a retry under
 * another would lose to its own first try. The threads of all of a client's Clusters use it.
 */
final class Credentials {
  private static final double RELOAD_INTERVAL = 1000; // milliseconds
  private static final String KEPT =
      "Verdict's client keeps its earlier credential until it is restarted: %s is not known to be of the same cluster, identity and kind";
  private static final String UNREAD = "Verdict's client keeps the revocations that it has, and cannot read any more from access.yaml: ";
  private static final Pattern TOKEN = Pattern.compile("verdict_([0-9a-f]{32})_(.+)_[A-Z2-7]{26}");
  private static final Pattern CLIENT_URI = Pattern.compile("verdict://([0-9a-f]{32})/client/(.+)");

  /** Its cluster and identity are empty unless it names them. Without a certificate the key is null. */
  private record Credential(String cluster, String identity, String token, List<X509Certificate> chain, PrivateKey key) {}

  private interface Reading {
    void takeUp() throws IOException, GeneralSecurityException;
  }

  // If the credential names neither, a setting gives the cluster, and a node tells the identity.
  String cluster;
  volatile String identity;
  volatile Trust trust;
  volatile List<String> tokens; // the newest, and then the one before it, for nodes that have yet to hear of the newest
  final AtomicLong maybeAdmitted = new AtomicLong(); // proposals and batches sent, less those that got 401; at zero there is no unknown identity to keep
  private final Path caFile;
  private final Path credentialFile;
  private List<X509Certificate> authorities;
  private Credential credential;
  private Credential passedOver;
  private boolean hasWarned; // since the revocations were last read
  private volatile double readAt = Cluster.now();

  /** Either file may be null. */
  Credentials(Path ca, Path own) {
    // Links stay unresolved, since Kubernetes renews a Secret by swapping one.
    caFile = ca == null ? null : ca.toAbsolutePath();
    credentialFile = own == null ? null : own.toAbsolutePath();
    try {
      authorities = readAuthorities();
      credential = readCredential();
      trust = Trust.of(authorities, credential.chain, credential.key, readRevoked());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new Invalid("cannot load the authority %s, the access.yaml beside it or the credential %s: %s".formatted(ca, own, e));
    }
    cluster = credential.cluster;
    identity = credential.identity;
    tokens = List.of(credential.token);
  }

  boolean lacksIdentity() {
    return credentialFile != null && identity.isEmpty();
  }

  /** Takes the identity that a node has named, if any, unless one is known. */
  synchronized void learnIdentity(String named) {
    if (lacksIdentity()) {
      identity = named;
    }
  }

  void reloadIfDue() {
    if (Cluster.now() >= readAt + RELOAD_INTERVAL) {
      reload();
    }
  }

  /** Takes up each file by itself, so that one that is missing or half written holds up no other. */
  synchronized void reload() {
    readAt = Cluster.now();
    try {
      Set<BigInteger> revoked = new HashSet<>(trust.revoked());
      if (revoked.addAll(readRevoked())) {
        trust = new Trust(trust.authorities(), trust.identity(), revoked);
      }
      hasWarned = false;
    } catch (IOException | IllegalArgumentException e) {
      if (!hasWarned) {
        System.getLogger("verdict").log(System.Logger.Level.WARNING, UNREAD + e);
      }
      hasWarned = true;
    }
    unlessUnreadable(() -> use(readAuthorities(), credential));
    unlessUnreadable(() -> {
      Credential renewed = readCredential();
      boolean isOurs = List.of("", cluster).contains(renewed.cluster) && (identity.isEmpty() ? maybeAdmitted.get() == 0 : List.of("", identity).contains(renewed.identity));
      if (isOurs && renewed.token.isEmpty() == credential.token.isEmpty()) {
        use(authorities, renewed);
      } else if (!renewed.equals(credential) && !renewed.equals(passedOver)) {
        passedOver = renewed;
        System.getLogger("verdict").log(System.Logger.Level.WARNING, KEPT.formatted(credentialFile));
      }
    });
  }

  private static void unlessUnreadable(Reading reading) {
    try {
      reading.takeUp();
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      // The last good contents stay in force.
    }
  }

  private void use(List<X509Certificate> anchors, Credential own) throws IOException, GeneralSecurityException {
    if (!anchors.equals(authorities) || !own.chain.equals(credential.chain)) {
      trust = Trust.of(anchors, own.chain, own.key, trust.revoked());
    }
    if (!own.token.equals(tokens.get(0))) {
      tokens = identity.isEmpty() ? List.of(own.token) : List.of(own.token, tokens.get(0)); // the two may be of different identities
    }
    authorities = anchors;
    credential = own;
  }

  private List<X509Certificate> readAuthorities() throws IOException, GeneralSecurityException {
    List<X509Certificate> found = Pem.certificates(caFile == null ? "" : Pem.read(caFile));
    if (caFile != null && found.isEmpty()) {
      throw new IOException(caFile + " holds no certificate in PEM");
    }
    return found;
  }

  private Credential readCredential() throws IOException, GeneralSecurityException {
    String text = credentialFile == null ? "" : Pem.read(credentialFile).strip();
    if (credentialFile == null || text.matches("[!-~]+")) {
      var named = TOKEN.matcher(text);
      return named.matches() ? new Credential(named.group(1), named.group(2), text, List.of(), null) : new Credential("", "", text, List.of(), null);
    }
    List<X509Certificate> chain = Pem.leafFirst(Pem.certificates(text));
    if (chain.isEmpty()) {
      throw new IOException(credentialFile + " holds neither a token, which is one word of ASCII, nor a certificate in PEM");
    }
    if (credential != null && chain.equals(credential.chain)) {
      return credential; // to check its key again would cost milliseconds
    }
    String stem = credentialFile.getFileName().toString().replaceFirst("\\.[^.]*$", "");
    for (Path beside : List.of(credentialFile.resolveSibling(stem + ".key"), credentialFile.resolveSibling(stem + "-key.pem"))) {
      if (!text.contains("PRIVATE KEY-----") && Files.exists(beside)) {
        text = Pem.read(beside);
      }
    }
    PrivateKey key = Pem.privateKey(text, chain.get(0).getPublicKey());
    if (key == null) {
      throw new IOException("there is no private key in " + credentialFile + ", nor in " + stem + ".key");
    }
    for (List<?> alternative : Objects.requireNonNullElse(chain.get(0).getSubjectAlternativeNames(), List.<List<?>>of())) {
      var named = CLIENT_URI.matcher(alternative.get(1).toString());
      if (named.matches()) {
        return new Credential(named.group(1), named.group(2), "", chain, key);
      }
    }
    return new Credential("", "", "", chain, key);
  }

  /** Returns the list "revoked" of the access file beside the authority's. A client need not have that, nor the right to read a node's. */
  private Set<BigInteger> readRevoked() throws IOException {
    try {
      return caFile == null ? Set.of() : Revocation.listedIn(Pem.read(caFile.resolveSibling("access.yaml")));
    } catch (NoSuchFileException | AccessDeniedException e) {
      return Set.of();
    }
  }
}
