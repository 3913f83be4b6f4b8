package io.github.verdictproject.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/** Reads certificates and keys in PEM. The JDK itself reads a key only as DER, and only in the form PKCS #8. */
final class Pem {
  private Pem() {}

  static String read(Path file) throws IOException {
    // What counts is ASCII, and a comment may be in any encoding.
    String text = new String(Files.readAllBytes(file), UTF_8).replaceFirst("^\\uFEFF", "");
    if (text.contains("\0")) {
      throw new IOException(file + " is binary or UTF-16; save it as text in UTF-8, and a certificate or key as PEM");
    }
    return text;
  }

  static List<X509Certificate> certificates(String text) throws GeneralSecurityException {
    List<X509Certificate> found = new ArrayList<>();
    for (byte[] block : blocks(text, "CERTIFICATE")) {
      found.add((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
    }
    return found;
  }

  /** Puts each certificate before its issuer, as TLS sends them. */
  static List<X509Certificate> leafFirst(List<X509Certificate> certificates) {
    var issuers = new HashMap<X500Principal, X500Principal>();
    certificates.forEach(each -> issuers.put(each.getSubjectX500Principal(), each.getIssuerX500Principal()));
    Comparator<X509Certificate> byDepth = Comparator.comparingLong(
        each -> Stream.iterate(each.getSubjectX500Principal(), Objects::nonNull, issuers::get).limit(issuers.size() + 1).distinct().count());
    return certificates.stream().distinct().sorted(byDepth.reversed()).toList();
  }

  /** Returns the private half of a certificate's key, or null if the text has no key at all. */
  static PrivateKey privateKey(String text, PublicKey publicHalf) throws GeneralSecurityException {
    if (Pattern.compile("BEGIN ENCRYPTED|Proc-Type: *4,ENCRYPTED").matcher(text).find()) {
      throw new GeneralSecurityException("the key is encrypted; decrypt it with `openssl pkey`");
    }
    List<byte[]> keys = new ArrayList<>(blocks(text, "PRIVATE KEY"));
    blocks(text, "(?:RSA|EC) PRIVATE KEY").forEach(bare -> keys.add(toPkcs8(bare, publicHalf)));
    if (keys.isEmpty()) {
      return null;
    }
    try {
      PrivateKey key = KeyFactory.getInstance(publicHalf.getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(keys.get(0)));
      checkPair(key, publicHalf);
      return key;
    } catch (GeneralSecurityException e) {
      throw new GeneralSecurityException("the key is not usable, or does not match the first certificate: " + e.getMessage(), e);
    }
  }

  /** The JDK would take any key, such as one that was read in the middle of a renewal, and then fail each handshake. */
  private static void checkPair(PrivateKey key, PublicKey publicHalf) throws GeneralSecurityException {
    var signature = Signature.getInstance(switch (key.getAlgorithm()) {
      case "RSA" -> "SHA256withRSA";
      case "EC" -> "SHA256withECDSA";
      default -> key.getAlgorithm();
    });
    signature.initSign(key);
    signature.update((byte) 0);
    byte[] signed = signature.sign();
    signature.initVerify(publicHalf);
    signature.update((byte) 0);
    if (!signature.verify(signed)) {
      throw new SignatureException("its signature is another's");
    }
  }

  /** PKCS #8 is a version, the algorithm and a key in PKCS #1 or SEC 1. The public key's own encoding begins with that algorithm. */
  private static byte[] toPkcs8(byte[] bare, PublicKey publicHalf) {
    byte[] encoded = publicHalf.getEncoded();
    int start = 2 + (encoded[1] < 0 ? encoded[1] & 0x7f : 0);
    byte[] algorithm = Arrays.copyOfRange(encoded, start, start + 2 + encoded[start + 1]);
    return der(0x30, der(0x02, new byte[] {0}), algorithm, der(0x04, bare));
  }

  /** Encodes one element of up to 64 KiB. */
  static byte[] der(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    var out = new ByteArrayOutputStream();
    out.write(tag);
    if (length > 0xff) {
      out.write(0x82);
      out.write(length >> 8);
    } else if (length > 0x7f) {
      out.write(0x81);
    }
    out.write(length);
    Arrays.stream(parts).forEach(out::writeBytes);
    return out.toByteArray();
  }

  private static List<byte[]> blocks(String text, String label) {
    return Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END").matcher(text).results()
        .map(match -> Base64.getMimeDecoder().decode(match.group(1))).toList();
  }
}
