package io.github.verdictproject.client;

import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** What a TLS connection is made with. {@code revoked} has the serial numbers or fingerprints of nodes' certificates. */
record Trust(X509TrustManager authorities, KeyManager[] identity, Set<BigInteger> revoked) {
  // The kinds of subject alternative name.
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  /** With no authorities it trusts the JDK's. The key may be null. */
  static Trust of(List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key, Set<BigInteger> revoked)
      throws IOException, GeneralSecurityException {
    KeyStore anchors = emptyStore();
    for (X509Certificate authority : authorities) {
      anchors.setCertificateEntry("authority " + anchors.size(), authority);
    }
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities.isEmpty() ? null : anchors);

    KeyStore own = emptyStore();
    char[] noPassword = {};
    if (key != null) {
      own.setKeyEntry("client", key, noPassword, chain.toArray(X509Certificate[]::new));
    }
    var identity = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    identity.init(own, noPassword);
    return new Trust((X509TrustManager) trust.getTrustManagers()[0], identity.getKeyManagers(), revoked);
  }

  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS"); // PKCS12 would spend a tenth of a second encrypting the key in memory
    store.load(null, null);
    return store;
  }

  /** Returns a context that accepts only a certificate for this host, which is a name or what InetAddress makes of an address. */
  SSLContext contextFor(String host, boolean isAddress) throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(identity, new TrustManager[] {new OfOneHost(host, isAddress)}, null);
    return context;
  }

  /** The JDK would check the URL's host, which is an address wherever the JDK cannot take the name: see {@link Endpoint}. */
  private final class OfOneHost extends X509ExtendedTrustManager {
    private final String host;
    private final boolean isAddress;

    OfOneHost(String host, boolean isAddress) {
      this.host = host;
      this.isAddress = isAddress;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
      authorities.checkServerTrusted(chain, type);
      Revocation.check(chain, authorities.getAcceptedIssuers(), revoked);
      if (Objects.requireNonNullElse(chain[0].getSubjectAlternativeNames(), List.<List<?>>of()).stream().noneMatch(this::isTheHost)) {
        throw new CertificateException("its certificate is not for " + host);
      }
    }

    /** A wildcard stands for the whole first label, and no more. */
    private boolean isTheHost(List<?> alternative) {
      return alternative.get(0).equals(isAddress ? IP_ADDRESS : DNS_NAME) && alternative.get(1) instanceof String name
          && (name.equalsIgnoreCase(host) || !isAddress && name.equalsIgnoreCase(host.replaceFirst("^[^.]+\\.", "*.")));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
      throw new CertificateException("this is no server");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return authorities.getAcceptedIssuers();
    }
  }
}
