package io.github.verdictproject.client;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which certificates are revoked. internal/cluster/access/revocation.go has the same rules, for Go. */
final class Revocation {
  // After the key comes a list in brackets, or lines with dashes up to the next key, or the fields of an identity of that name.
  private static final Pattern KEY = Pattern.compile("(?im)^(?:---)? *[\"']?revoked[\"']?(?: *:| )|[{,]\\s*(?:revoked *:\\s|[\"']revoked[\"'] *:)");
  private static final Pattern LIST =
      Pattern.compile("\\s*\\[([^\\]]*)\\] *[\\n,}]| *(?:~|null|Null|NULL)? *((?:\\n\\s*-.*)*+)\\n\\s*(?:[^\\s:-][^\\s:]* *:\\s|\\.\\.\\.)| *\\{\\s*(?:\\}|\\w+: )|\\s*(?:~|null|Null|NULL)?\\s*[,}]");
  /** Of P-224, P-256, P-384 and P-521. */
  private static final List<BigInteger> CURVE_ORDERS = Stream.of(
      "ffffffffffffffffffffffffffff16a2e0b8f03e13dd29455c5c2a3d",
      "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551",
      "ffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973",
      "1fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffa51868783bf2f966b7fcc0148f709a5d03bb5c9b8899c47aebb6fb71e91386409")
      .map(hex -> new BigInteger(hex, 16)).toList();
  private static final int SEQUENCE = 0x30;
  private static final int INTEGER = 0x02;
  private static final int BIT_STRING = 0x03;

  private Revocation() {}

  static Set<BigInteger> listedIn(String accessFile) {
    Set<BigInteger> revoked = new HashSet<>();
    String[] parts = KEY.split(accessFile.replaceAll("#.*|[\\p{Zs}\\t\\r\\x{FEFF}]", " "), -1);
    for (int i = 1; i < parts.length; i++) {
      Matcher list = LIST.matcher(parts[i] + "\nend: ");
      if (!list.lookingAt()) {
        throw new IllegalArgumentException("revoked is no list; write revoked: [SERIAL, SERIAL]");
      }
      Pattern.compile("[\\w:]+").matcher(Objects.toString(list.group(1), "") + Objects.toString(list.group(2), "")).results()
          .forEach(serial -> revoked.add(new BigInteger(serial.group().replace(":", ""), 16)));
    }
    return revoked;
  }

  /** A server may leave out the certificates that the client has, so this goes on to those of the authorities that have signed any. */
  static void check(X509Certificate[] shown, X509Certificate[] authorities, Set<BigInteger> revoked) throws CertificateException {
    List<X509Certificate> chain = new ArrayList<>(List.of(shown));
    for (int i = 0; i < chain.size() && !revoked.isEmpty(); i++) {
      X509Certificate each = chain.get(i);
      if (revoked.contains(each.getSerialNumber()) || forms(each).stream().anyMatch(form -> revoked.contains(new BigInteger(1, Once.sha256(form))))) {
        throw new CertificateException("its certificate is revoked");
      }
      chain.addAll(Stream.of(authorities).filter(authority -> !chain.contains(authority) && hasIssued(authority, each)).toList());
    }
  }

  private static boolean hasIssued(X509Certificate authority, X509Certificate certificate) {
    if (!authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
      return false;
    }
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /**
   * Returns each that a certificate may have been issued in.
   * Its holder can change its signature without any key: by encoding it anew, and in ECDSA by turning (r, s) into (r, n - s).
   */
  private static List<byte[]> forms(X509Certificate certificate) throws CertificateException {
    List<byte[]> signatures = new ArrayList<>(List.of(certificate.getSignature()));
    if (certificate.getSigAlgName().endsWith("ECDSA")) {
      List<BigInteger> pair = elements(certificate.getSignature(), SEQUENCE).stream()
          .flatMap(content -> elements(content, INTEGER).stream()).map(bytes -> new BigInteger(1, bytes)).toList();
      if (pair.size() != 2) {
        throw new CertificateException("its signature is damaged");
      }
      Stream.concat(Stream.of(pair.get(1)), CURVE_ORDERS.stream().map(n -> n.subtract(pair.get(1))))
          .forEach(s -> signatures.add(Pem.der(SEQUENCE, Pem.der(INTEGER, pair.get(0).toByteArray()), Pem.der(INTEGER, s.toByteArray()))));
    }
    byte[] signed = certificate.getTBSCertificate();
    byte[] algorithm = Pem.der(SEQUENCE, elements(elements(signed, SEQUENCE).get(0), SEQUENCE).get(0));
    List<byte[]> forms = new ArrayList<>(List.of(certificate.getEncoded()));
    signatures.forEach(signature -> forms.add(Pem.der(SEQUENCE, signed, algorithm, Pem.der(BIT_STRING, new byte[1], signature))));
    return forms;
  }

  /** Returns the contents of those of some elements of DER that have the tag. */
  private static List<byte[]> elements(byte[] der, int tag) {
    List<byte[]> found = new ArrayList<>();
    for (int at = 0, end; at + 2 <= der.length; at = end) {
      int start = Math.min(at + 2 + Math.max((der[at + 1] & 0xff) - 0x80, 0), der.length);
      var length = der[at + 1] < 0 ? new BigInteger(1, Arrays.copyOfRange(der, at + 2, start)) : BigInteger.valueOf(der[at + 1]);
      end = start + length.min(BigInteger.valueOf(der.length - start)).intValue();
      if (der[at] == tag) {
        found.add(Arrays.copyOfRange(der, start, end));
      }
    }
    return found;
  }
}
