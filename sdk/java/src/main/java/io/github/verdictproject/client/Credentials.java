package io.github.verdictproject.client;

import io.github.verdictproject.client.VerdictException.Invalid;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** How the client knows the nodes, and they it. Either part may be null. */
record Credentials(SSLContext tls, String token) {
  /** Reads the files that {@code verdict certs} writes. Either may be null. */
  static Credentials load(Path ca, Path credential) {
    try {
      String secret = credential == null ? null : Files.readString(credential).replaceFirst("^\\uFEFF", "").strip();
      String token = secret != null && secret.matches("\\S+") ? secret : null;
      if (token != null && !token.matches("[!-~]+")) {
        throw new IOException("a token is printable ASCII");
      }
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(secret == null || token != null ? null : identity(secret), ca == null ? null : trust(Files.readString(ca), readRevoked(ca)), null);
      return new Credentials(tls, token);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new Invalid("cannot load the authority %s, the access.yaml beside it or the credential %s: %s".formatted(ca, credential, e));
    }
  }

  /** Returns the list "revoked" of the access file beside the authority's. A client need not have that, nor the right to read a node's. */
  private static List<BigInteger> readRevoked(Path ca) throws IOException {
    String text;
    try {
      text = Files.readString(ca.resolveSibling("access.yaml")).replaceAll("^\\uFEFF|#.*", "");
    } catch (NoSuchFileException | AccessDeniedException e) {
      return List.of();
    }
    String lists = Pattern.compile("(?m)(?:^|[{,]\\s*)[\"']?revoked[\"']? *:(\\s*\\[[^\\]]*]|(?:\\s*-.*)*+)").matcher(text).results()
        .map(match -> match.group(1)).collect(Collectors.joining(" "));
    return Pattern.compile("[\\w:]+").matcher(lists).results()
        .map(serial -> new BigInteger(serial.group().replace(":", ""), 16)).toList();
  }

  private static final class Revocations extends PKIXCertPathChecker {
    private final List<BigInteger> revoked;

    Revocations(List<BigInteger> revoked) {
      this.revoked = revoked;
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolved) throws CertPathValidatorException {
      if (revoked.contains(((X509Certificate) certificate).getSerialNumber())) {
        throw new CertPathValidatorException("its certificate is revoked");
      }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }
  }

  private static TrustManager[] trust(String pem, List<BigInteger> revoked) throws IOException, GeneralSecurityException {
    KeyStore store = emptyStore();
    for (Certificate authority : certificates(pem)) {
      store.setCertificateEntry("authority " + store.size(), authority);
    }
    var parameters = new PKIXBuilderParameters(store, new X509CertSelector());
    parameters.setRevocationEnabled(false); // which would ask for a CRL
    parameters.addCertPathChecker(new Revocations(revoked));
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory.getTrustManagers();
  }

  private static KeyManager[] identity(String pem) throws IOException, GeneralSecurityException {
    Certificate[] chain = certificates(pem);
    var key = new PKCS8EncodedKeySpec(blocks(pem, "PRIVATE KEY").get(0));
    KeyStore store = emptyStore();
    char[] noPassword = {};
    store.setKeyEntry("client", KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm()).generatePrivate(key), noPassword, chain);
    var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, noPassword);
    return factory.getKeyManagers();
  }

  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS"); // PKCS12 would spend a tenth of a second encrypting the key in memory
    store.load(null, null);
    return store;
  }

  private static Certificate[] certificates(String pem) throws GeneralSecurityException {
    List<Certificate> found = new ArrayList<>();
    for (byte[] block : blocks(pem, "CERTIFICATE")) {
      found.add(CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
    }
    return found.toArray(Certificate[]::new);
  }

  private static List<byte[]> blocks(String pem, String label) throws GeneralSecurityException {
    List<byte[]> found = Pattern.compile("-----BEGIN " + label + "-----([^-]+)").matcher(pem).results()
        .map(match -> Base64.getMimeDecoder().decode(match.group(1))).toList();
    if (found.isEmpty()) {
      throw new GeneralSecurityException("there is no \"BEGIN " + label + "\"");
    }
    return found;
  }
}
