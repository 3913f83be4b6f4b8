package io.github.verdictproject.client;

import io.github.verdictproject.client.VerdictException.Invalid;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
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
      tls.init(secret == null || token != null ? null : identity(secret), ca == null ? null : trust(Files.readString(ca)), null);
      return new Credentials(tls, token);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new Invalid("cannot load the authority %s or the credential %s: %s".formatted(ca, credential, e));
    }
  }

  private static TrustManager[] trust(String pem) throws IOException, GeneralSecurityException {
    KeyStore store = emptyStore();
    for (Certificate authority : certificates(pem)) {
      store.setCertificateEntry("authority " + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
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
