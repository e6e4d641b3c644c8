package harrow.lab.attacker;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.math.ec.rfc7748.X25519;

/**
 * One thing that the attacker can compute once it has the inputs. It uses none of Harrow's code.
 */
sealed interface Operation {
  /** All that goes in, secret or not. */
  List<Value> inputs();

  byte[] compute() throws GeneralSecurityException;

  default byte[] result() {
    try {
      return compute();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the tap and the attacker disagree on " + this, e);
    }
  }

  default List<Value> needs(Secrets secrets) {
    return inputs().stream()
        .flatMap(input -> secrets.within(input.bytes()).stream())
        .distinct()
        .toList();
  }

  record Hash(Value message) implements Operation {
    @Override
    public List<Value> inputs() {
      return List.of(message);
    }

    @Override
    public byte[] compute() throws GeneralSecurityException {
      return MessageDigest.getInstance("SHA-256").digest(message.bytes());
    }
  }

  record Derive(Value key, Value message) implements Operation {
    @Override
    public List<Value> inputs() {
      return List.of(key, message);
    }

    @Override
    public byte[] compute() throws GeneralSecurityException {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key.bytes(), "HmacSHA256"));
      return mac.doFinal(message.bytes());
    }
  }

  record Agree(Value scalar, Value point) implements Operation {
    @Override
    public List<Value> inputs() {
      return List.of(scalar, point);
    }

    @Override
    public byte[] compute() {
      byte[] shared = new byte[Secrets.BYTES];
      X25519.scalarMult(scalar.bytes(), 0, point.bytes(), 0, shared, 0);
      return shared;
    }
  }

  record Decrypt(Value key, Value nonce, Value header, Value sealed) implements Operation {
    static final int TAG_BYTES = 16;

    @Override
    public List<Value> inputs() {
      return List.of(key);
    }

    @Override
    public byte[] compute() throws GeneralSecurityException {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(key.bytes(), "AES"),
          new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce.bytes()));
      cipher.updateAAD(header.bytes());
      return cipher.doFinal(sealed.bytes());
    }
  }
}
